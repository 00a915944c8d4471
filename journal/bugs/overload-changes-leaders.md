# An overload of every node changes leaders again and again

**Found by** `three_nodes_at_three_times_the_rate_refuse_buyers_for_their_queues`, after d5776ef5.

After 5.4 to 6.4 s of overload a first leader changes, and up to 14 do in the next seconds. A few buyers fail as `lock_timeout`. No promise broke.

| Build | Seeds with changes of leader |
|---|---|
| 194d7cdf | 1 of 12 |
| ea5388d9 | 1 of 9 |
| With [fewer empty appends](../nothing-twice.md) | 6 of 12 |
| The same, with that change undone | 1 of 9 |

Why asking less does this is not traced.

**Fix.** d5776ef5 is undone: a leader asks what has arrived after each heartbeat again. It had gained no checkouts.
The test that it had added, which counted empty appends, is gone with it. The night's check that nobody fails is a plain one again, and seeds 0 to 2 change no leader.

A first try at this was given up, since two other checks then failed. One was [the refusals' cause](links-blamed-for-queues.md).
The other was `rebooting` seed 18, with "shard 4 does not serve at 18.861818, after n3 has booted". It shows with the change undone on 1cbe8f3a, and not on the code that has this fix. It is not traced.
