# Followers that are 0.2 s late still cost refusals

**Found by** an independent tester (a model), on real processes, after [the window's fix](../whose-queue.md). With all nodes up and round trips that stepped from 2 to 200 ms, 2–23% were refused as `client_link`, in five runs of five. None was at 70 or 150 ms. 0.5.0 refused about 90%. A last follower that was 250 ms late cost refusals in three runs of four.

**Cause.** A coordinator took answers that had become a second slower for a queue on its own link, and closed its window. The leader's dips, and its relaying through the late followers, made them slower still.

**Fix.** The leader [learns from its coordinators](../coordinators-as-witnesses.md) that its link is clear. It then marks the answers that have waited in it, and relays through no late follower.

**Tests.** `a_shard_refuses_nobody_while_its_only_follower_becomes_very_late`, and the three that follow it. The case with both followers has none: in the simulator their leader is replaced, and nobody was refused before the fix either.

The same tester saw catching up take 18–26 s under 60–100 ms of jitter, and once over 40 s, where 0.5.0 took 10–17 s. [The window for each peer](../nothing-twice.md) now learns jitter, which has been timed only in the simulator.

## Open

In the simulator a follower that stays over a second late still costs refusals: `a_shard_refuses_nobody_although_its_only_follower_stays_over_a_second_late`.

On real processes 0.4 s is enough. Another independent tester (a model) ran 96a49ba8 on three nodes with one shard, one zone cut off, and links with no limit. At 1,000 transactions a second, 32–65% were refused as `majority` in five runs of five, from 8 to 12 s after the delay began.
The control refused none, and it healed within 2 s of the delay's end. Delays of 300–500 ms at 600 a second healed too. Two stalls of 1.5 s at a round trip of 200 ms refused 4,938.

Commits came in convoys. The suspect is `flow_control/log_limit.rs`: once an answer has waited a second, it leaves room for about one round trip's calls, by a load that it has itself lowered. That is not confirmed, and 848ef426 and 82b0bf75 have changed that limit since.
