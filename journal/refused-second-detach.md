# A resumer's refused detach left its locks on the hold

**Found by** an independent tester of the clients. A resumer locked another seat, took ten tickets, and had its `detach` refused on another shard. The hold was given back with that seat and those tickets, for the rest of its time.

**Cause.** Each shard gave the resumer's rows to the hold as soon as it was asked to prepare, and no rollback takes them back.

**Fix.** A resumer first prepares on trial. Every shard makes its checks and covers the deltas under the resumer's own name. Only when all have accepted does the hold get anything.

Handing the rows over at the verdict would be atomic. But the next resumer can reach a shard before that verdict, a coordinator makes up rollbacks, and a large transaction would have to move in steps. That was only thought through, and not built.
So a resumer that dies or is cancelled after the trial, or is then refused for memory, can still leave its rows with the hold until that ends.

**Test.** The story `p4_a_refused_detach_gives_the_hold_back_as_it_was`.

**Cost.** One more round for a resumer's detach.

**Open.** `a_resumer_that_dies_as_it_detaches_leaves_the_hold_as_it_was` is expected to fail. An undo at the resumer's rollback was considered too. One mistaken undo would lose a paid hold, which is worse than a seat that stays held.
