# Parts of a deleted row stay in the files

Two of these four are open. They break [the promise on deleted rows](../../docs/promises.md#deleted-rows). No read sees what stays.

**Found by** an independent tester, which is a model. It searched the files of real nodes after `--purge-within` had passed.

## The key of a row that had a ttl

A row is written with a ttl of a year, and deleted. Its key stays on every replica for that year.

**Cause.** The expiry queue's record has the whole key, and is struck out only when it falls due.

**Fix.** The leader [rewrites the records that have deleted keys](expiry-queue-upkeep.md).

**Test.** `no_lasting_record_has_the_key_of_a_row_that_was_deleted_before_its_ttl_ended`. The store's tests of purges have no shard above them, and so no queue.

## A value in a file that has been mended

A read meets one damaged value, which is mended. Another row of that file is then deleted, and its value stays through every purge.

**Cause.** A purge passed over a file that had ever had damage, until the node restarted.

**Fix.** It no longer makes that exception. A damaged value's key goes to a hole, and so out of the runs that a purge compacts, as when the purge itself finds the damage. It costs nothing.

**Tests.** `a_deleted_value_leaves_a_file_in_which_another_has_been_mended`. No test of purges had damage. `deleted_rows_leave_every_file_whatever_has_copied_them` now draws [the ways in which a row is copied](../purges.md#where-a-row-is-copied-to), and searches real nodes' files.

## Open: the key of a row that came after a named snapshot

A row is written and deleted after a snapshot was named. Its value goes, but its key stays until the name is dropped or lapses.

**Cause.** A row's last deletion is kept from the oldest snapshot on, of any kind. It must hide the version that a snapshot sees, and make an old transaction's write conflict. A named snapshot that never had the row needs neither.

**Fix to try.** A second bound in the shard's retention, for open transactions alone, under which a compaction drops a deletion that hides no kept version. That needs format 7. A [repeated `restore --shard`](shard-restore-undoes-a-delete.md) depends on such deletions, so its name would have to count as a transaction.

**Test.** `a_named_snapshot_keeps_no_key_of_a_row_that_it_never_had`, which is expected to fail.

## Open: a key that a hold has read or unlocked

It stays in the primary's checkpoints until the hold ends. The row's value goes.

**Cause.** A hold saves the keys that it has read, to refuse a resumer's blind write of a row that has changed since, and for a serializable commit's check.

**Fix to try.** Hashes would do for the first, in a new format of saved holds. The second must name the key to its shard, so there the hold needs it.

**Test.** `a_hold_keeps_no_key_that_it_has_unlocked`, which is expected to fail.
