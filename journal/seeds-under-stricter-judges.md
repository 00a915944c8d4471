# New seeds under the stricter judges

The aim was 20,000 new seeds each of `sick`, `stormy` and `rebooting`, with [fewer excuses](excuses-for-p4.md). A busy machine had time for 5,250, 5,250 and 5,250, from 153000000 on.
About 3,400 of each ran before the fixes below. Another 3,000 of `sick`, from 152000000, had passed earlier. None lost a commit, gave a wrong answer or let a zombie commit.

| Seed | It broke | Cause | Result |
|---|---|---|---|
| `sick` 153002559 | P5 | [Heartbeats went back to a leader that was cut off](bugs/heartbeats-go-back-to-a-cut-leader.md) | Fixed |
| `sick` 153001682 | A call's 2 s | A slow leader's successor inherited its patience, as told there | Fixed |
| `sick` 153003049 | P5 | The simulator freezes a transaction to aim a fault at a step, and that dropped its noted heartbeats. Only tests freeze | Fixed, with `freezing_a_transaction_for_no_time_loses_none_of_its_noted_heartbeats` |
| `stormy` 153002831 | Recovery | A replica kept an old store with the last copy of a range, which is a known issue. The finale waited for its disk before giving that range up | The finale goes on, and still demands whole replicas at its end |
| `rebooting` 153003718 | Recovery | A row was damaged on two replicas, and the third was behind every log. A child was born just before the nodes found that, so the judge allowed the loss only in its parent | It now allows the same range in the child |
| `sick` 153003901 | An election, by 3 s | The new leader was damaged, and its only follower was behind its log. It [waited 3 s](borrowed-log.md) for the third replica's log before it overwrote that one's store | Left. That follower had not caught up, which the judge cannot see. It has no test: the seed now passes, and four scenarios with a rebuilt leader that has holes and a dead lender did not show the wait |
| `sick` 153004784 | An election, by 0.05 s | [The test of one follower's link filled the leader's](bugs/padding-fills-a-narrow-link.md). I had guessed that a congested link is doubted too late | Open |

## Later seeds, from 164000000 on

20,000 seeds each of `sick`, `stormy` and `rebooting` ran on 2dd8dedc, and 9, 2 and 1 failed.
Of the nine `sick` ones only 164018803 (a late election, not traced) still fails on the final code. But the draws have changed since, and 164019545 and 164019607 (P5) were not traced.
164011536 was the bug of 164000581, and 164012544 was the judge's mistake about a prelock. `stormy` 164009546 is [a drained node that was given up](bugs/drained-node-given-up.md).

On the final code 400 new seeds of each of 15 shapes (not `customer`) ran, from 167000000 on. Four failed, which are in the last two rows.

| Seed | It broke | Cause | Result |
|---|---|---|---|
| `sick` 164000581 | P5 | [The way round a congested link was found too late](bugs/slow-way-round-a-congested-link.md) | Fixed |
| `sick` 164002078 | P5 | No replica had a lease clock after their boots, which rightly ended the leases. Two congested replicas then put the verdict off, and the judge looked back only a lease from there | The judge looks back from when congestion began to keep the shard from a majority |
| `sick` 164004594 | P5 | Likewise, after the coordinator had been deaf for 5.5 s | The same |
| `rebooting` 164005409 | Service | An unrelated crash took the place of the planned power cut, and the node was still down when it was judged to have booted | The judge asks whether it runs |
| `stormy` 164007992 | The feed | A consumer was silent for 4.3 s, and the meta group's clock leapt by 1.8 s. That passed its 6 s | The judge counts such leaps |
| `sick` 164001957, 165000699 | An election | A congested leader was replaced late. In the second it reached each follower only through the other. Not traced further | Open, with [the others of the kind](bugs/congested-in-turn.md) |
| `stealing` 167000273, `listing` 167000273, `sparing` 167000036 | Service | Two replicas had lost a range, and the third was paused or down, so `damaged` was true of that range. It was mended within 0.2 s of that node's return. The judge's excuse wants a hole in the named key's own part, but the key was tagged and the hole plain. Probably the calls were scans, which cross both parts | Left, and still failing. Probably the judge's mistake: the kind of call was not checked |
| `stealing` 167000299 | Service | Likewise, with a plain key and a tagged hole. The third replica lost all packets over 200 bytes, and none of its messages reached the others, which the judge does not count as being away. The range was mended within 0.2 s of that fault's end | The same |
