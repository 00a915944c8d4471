# Followers that are 0.2 s late still cost refusals

**Found by** an independent tester (a model), on real processes, after [the window's fix](../whose-queue.md). With all nodes up and round trips that stepped from 2 to 200 ms, 2–23% were refused as `client_link`, in five runs of five. None was at 70 or 150 ms. 0.5.0 refused about 90%. A last follower that was 250 ms late cost refusals in three runs of four.

**Cause.** A coordinator took answers that had become a second slower for a queue on its own link, and closed its window. The leader's dips, and its relaying through the late followers, made them slower still.

**Fix.** The leader [learns from its coordinators](../coordinators-as-witnesses.md) that its link is clear. It then marks the answers that have waited in it, and relays through no late follower.

**Tests.** `a_shard_refuses_nobody_while_its_only_follower_becomes_very_late`, and the three that follow it. The case with both followers has none: in the simulator their leader is replaced, and nobody was refused before the fix either.

**Open.** A follower that stays over a second late still costs refusals: `a_shard_refuses_nobody_although_its_only_follower_stays_over_a_second_late`.

The same tester saw catching up take 18–26 s under 60–100 ms of jitter, and once over 40 s, where 0.5.0 took 10–17 s. That is a cost of [one window for each peer](../nothing-twice.md), and was not traced.
