# A row that one replica can read is unavailable for up to a minute

**Fixed** by [mending ranges](../mending-ranges.md). Found in the simulator, while testing [moves of damaged shards](move-deleted-a-sound-row.md).

**How it shows.** Every replica of a shard is damaged somewhere, and a row is sound on only one. With a node just added and a read every 100 ms, the first answer took 16 to 20 s, and in two stories 55 and 66 s.
A call times out after 10 s, and the manual let it fail only if no replica can read the row. The answer came in the end every time.

**Cause.** A leader that meets damage resigns at most every 5 s, only while a follower has its store open, and does not choose its successor. In the story of 16 s it gave way only at its third chance.
In that of 66 s the two replicas that could not read the row elected each other for 45 s, until one closed its store.

**Tried.** Replicas that had had their turn stood last. That did not help, and kept a shard with an unreadable verdict down for longer, so it was taken back.

**A second cause.** A replica that has closed its store opens it only after 5 s without a leader that offers a snapshot, and 10 s after a snapshot's last chunk. Each new leader offers and begins one, so the turns keep the third store closed.

**A second attempt,** in three steps. Each ran the same 500 random stories, with damage in two rows, reads of them, drains, cuts and restarts. The table has the 231 with such reads and no sound replica.

| Change, each added to the last | Stories with a wait of over 10 s | The longest wait | The test below |
|---|---|---|---|
| The leader transfers the shard to the next voter by number | 104 | 140 s | Fails |
| A leader that knows of its damage keeps no other store closed | 73 | 300 s, the whole story. With two such rows, the one replica that could read a row gave way at once for the other | Passes |
| A turn lasts at least 1 s | 61 | 39 s | Passes |

It was taken back, because it kept shards from getting their third copy. Files go to an empty replica only after a leader's snapshot has failed while the other stores are closed, or to a newcomer after the leaving replica's has.
Where a snapshot takes longer than a turn to reach the damage, that needs a leader which stays, and today it stays only because the others are kept closed. In 200 stories with slow snapshots, 8 got no copy in 300 s, against 1 without the change.
`calls_that_reach_damage_do_not_keep_an_empty_replica_from_its_copy` fails with it. A cure must first let a replica send its files without a failed snapshot in the same term.

That one story shows the same cause without the change: constant reads of damaged rows can end each of the leaving replica's turns before its snapshot fails, and so hold up a move.

**Test.** `a_row_that_one_damaged_replica_can_read_is_answered_within_a_calls_timeout` is expected to fail.

**On real processes** an independent check saw the lead go back and forth between two damaged replicas 24 times, while six reads in a row failed. By reading, an election favours the replica that is listed first, so the third gets no turn, and a move lists its newcomer last.
