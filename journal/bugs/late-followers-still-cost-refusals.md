# Followers that are 0.2 s late still cost refusals

**Found by** an independent tester (a model), on real processes, after [the window's fix](../whose-queue.md). With all nodes up and round trips that stepped from 2 to 200 ms, 2–23% were refused as `client_link`, in five runs of five. None was at 70 or 150 ms. 0.5.0 refused about 90%. A last follower that was 250 ms late cost refusals in three runs of four.

**Likely cause,** only read. With two late followers the leader still sends coordinators through them (`flow_control/mod.rs`). That and the window's dip make answers a second slower, which closes the coordinator's own window.

**Open.** It shares its row, and the test `a_shard_refuses_nobody_while_its_only_follower_becomes_very_late`, with the later last follower. The case with both followers has no test of its own.

The same tester saw catching up take 18–26 s under 60–100 ms of jitter, and once over 40 s, where 0.5.0 took 10–17 s. That is a cost of [one window for each peer](../nothing-twice.md), and was not traced.
