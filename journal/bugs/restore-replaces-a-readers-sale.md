# A restore replaced a confirmed sale

**Found by** an independent tester, which is a model.

**How it shows.** Bob reads a seat as free in a new, empty cluster. A restore then closes the shards. Bob commits, is told that the seat is his, and the restore writes Ann's row over it.

**Cause.** A restore looks for locks and rows, and a reader has neither. A closed shard refused reads and locks, but took any write that had no lock.

**Fix.** A closed shard refuses every ordinary write that has no lock, and every lock but the restore's. Packed rows pass, since only an operator can send them. Where a split makes a batch of them into ordinary writes, its commit locks first.

Refusing only transactions whose snapshot is older than the closing was not chosen. Bob could still read a restored seat as free, write it, and lose it to a task that is repeated.

**Cost.** One comparison for each unlocked write.

**Test.** `a_buyer_who_found_a_seat_free_before_a_restore_cannot_write_it_during_that`, `no_sale_is_undone_whenever_its_buyer_commits`, and the planted bug `closed_shard_takes_a_write`.
