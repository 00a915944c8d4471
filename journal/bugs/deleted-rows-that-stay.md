# Parts of a deleted row stay in the files

They broke [the promise on deleted rows](../../docs/promises.md#deleted-rows). No read sees what stays.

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

## The key of a row that came after a named snapshot

A row was written and deleted after a snapshot was named. Its value went, but its key stayed until the name was dropped or lapsed.

**Cause.** A row's last deletion was kept from the oldest snapshot on, of any kind. It must hide the version that a snapshot sees, and make an old transaction's write conflict. A named snapshot that never had the row needs neither.

**Fix.** The bound for transactions leaves the names out. Below it, a compaction of the oldest runs holds a deletion back until it has seen the key's older versions, and drops it unless it keeps one.
A [repeated `restore --shard`](shard-restore-undoes-a-delete.md) depends on such deletions, so a restore's names still count.

**Cost.** No field is new, but it waits for `finalize`: 0.4.0 drops every deletion below that bound. While a client has the snapshot open, it counts as a transaction.

**Tests.** `a_named_snapshot_keeps_no_key_of_a_row_that_it_never_had`. The store's model and the simulator's disk drop such deletions too.

## A key that a hold has read or unlocked

It stayed in the primary's checkpoints until the hold ended. The row's value went.

**Cause.** A hold saves the keys that it has read, to refuse a resumer's blind write of a row that has changed since.

**Fix.** In format 7 it saves 128-bit hashes of them. We had thought that a serializable commit needs the keys, but that checks only its own owner's reads.

**Tests.** `a_hold_keeps_no_key_that_it_has_unlocked` and `nor_one_that_it_has_read`.

### The bounds of a hold's scans

A scan that stops at its limit ends just after its last row, and the hold saved that bound. So it did the keys in the range that the reader had written, even once it had unlocked them.
A resumer with no prefixes also saved its keys whole if the hold began under some, since a node had to judge them for the next resumer.

**Fix.** The hold's reads are [encrypted under its handle's secret](../sealed-reads.md), of which nodes get only a hash. That is for holds that are first detached after `finalize`.

**Tests.** `a_hold_keeps_no_key_at_which_its_scan_has_stopped`, `nor_one_that_it_has_written_scanned_and_unlocked` and `a_node_can_tell_whether_sealed_reads_are_within_the_prefixes`.
