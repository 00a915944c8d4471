# Parts of a deleted row stay in the files, after a ttl or a mend

The first bug is fixed, and the second is open. They break [the promise on deleted rows](../../docs/promises.md#deleted-rows). No read sees what stays.

**Found by** an independent tester, which is a model. It searched the files of real nodes after `--purge-within` had passed.

## The key of a row that had a ttl

A row is written with a ttl of a year, and deleted. Its key stays on every replica for that year.

**Cause.** The expiry queue's record has the whole key, and is struck out only when it falls due.

**Fix.** The leader [rewrites the records that have deleted keys](expiry-queue-upkeep.md).

**Test.** `no_lasting_record_has_the_key_of_a_row_that_was_deleted_before_its_ttl_ended`. The store's tests of purges have no shard above them, and so no queue.

## A value in a file that has been mended

A read meets one damaged value, which is mended. Another row of that file is then deleted, and its value stays through every purge.

**Cause.** A purge passes over a file that has damage, and the file's count of damaged values is not reset after the mend. By reading, a restart resets it.

**Test.** `a_deleted_value_leaves_a_file_in_which_another_has_been_mended`, which is expected to fail. No test of purges had damage.
