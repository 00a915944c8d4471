# A backup had half of some transactions

**Found by** an independent tester, a model, on 0.4.0 too. Under load, a backup with `--skip` had up to 26 of 64 transactions in part, in rows that were not skipped.

**Cause.** A node resolves the locks in the range that it is to read, flushes its store, and reads the tables. The store flushed once for a timestamp, and took that to cover every range and every earlier timestamp. A commit that the next range's read resolved stayed in the memtable.
By reading, two backups at once could do the same without `--skip`, if the later one came first to a new leader with only the rest of its range.

**Fix.** A write of a version at or below that timestamp makes the store forget it.

**Cost.** One comparison for each write, and at times one more flush.

**Why the tests missed it.** Those with `--skip` had no writers, and the store's wrote every version before the first freeze that covered it.

**Test.** `they_have_a_version_that_was_written_after_an_earlier_freeze`.
