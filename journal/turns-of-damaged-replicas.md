# A row that one replica can read is unavailable for up to a minute

**Open.** Found in the simulator, while testing [moves of damaged shards](move-deleted-a-sound-row.md).

**How it shows.** Every replica of a shard is damaged somewhere, and a row is sound on only one. With a node just added and a read every 100 ms, the first answer took 16 to 20 s, and in two stories 55 and 66 s.
A call times out after 10 s, and [storage.md](../docs/storage.md#damage-that-no-peer-can-mend) lets it fail only if no replica can read the row. The answer came in the end every time.

**Cause.** A leader that meets damage resigns at most every 5 s, only while a follower has its store open, and does not choose its successor. In the story of 16 s it gave way only at its third chance.
In that of 66 s the two replicas that could not read the row elected each other for 45 s, until one closed its store.

**Tried.** Replicas that had had their turn stood last. That did not help, and kept a shard with an unreadable verdict down for longer, so it was taken back. Passing the shard to each replica in a fixed order was not tried.

**Test.** `a_row_that_one_damaged_replica_can_read_is_answered_within_a_calls_timeout` is expected to fail.

**On real processes** an independent tester saw the lead go back and forth between two damaged replicas 24 times, while six reads in a row failed. By reading, an election favours the replica that is listed first, so the third gets no turn, and a move lists its newcomer last.
