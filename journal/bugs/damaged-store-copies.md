# A damaged last store stayed on one disk

**Found by** the fix that [let such a shard serve](last-store.md). One more lost disk would have lost all its sound rows.

**Cause.** A snapshot reads and checks every row, and has no way to say that some are unreadable. Leaving them out would make them absent, or uncover old values.

**Fix.** When its rows cannot be read out and no voter has a better store, the leader sends its files as they are. Each read of the copy then has the same result as the original's. Only a replica without a store takes them.

**Weighed on paper.** A snapshot could mark a range of keys as unreadable. But a block of a small, new table spans a wide range, of which the original still reads nearly all through its filters. The copy would refuse those rows for good.

**Tests.** `the_sound_rows_of_a_damaged_last_store_are_copied_to_the_other_replicas`, `a_replica_takes_no_damaged_files_in_place_of_its_own_store`, `a_copy_of_damaged_files_reads_like_the_original_and_fails_where_that_does`,
and `status_and_the_log_lead_to_a_backup_of_all_but_the_damaged_row`, which now takes the backup from the copies.

**A bug of this fix.** That test had stopped looking at `status`, and a review of the change found it calling the cluster healthy once the copies had arrived. A replica that has taken such files now reports the damage, and the test
looks again. At first it [forgot that at a restart](forgotten-damage.md).

**A second bug.** Under load that test failed in 7 of 30 runs, since no copy arrived. The leader took any refusal of its files to mean that the replica had a store, and offered no more for a minute. By reading, an empty replica
refuses a finished copy too, if its log has meanwhile been told to begin after it. Now only a refusal of the first chunk counts, and 30 of 30 runs passed. `damaged_files_are_offered_again_to_an_empty_replica_that_refused_a_later_chunk` fails without that fix. It causes the late refusal by damaging the copy, so that race itself is still known only by reading.

**Cost.** None without damage. With it, the sender keeps the files that compaction replaces until the copy ends.
