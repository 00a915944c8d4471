# Two old copies passed for current when the clock was behind

**Found by** an independent tester (a model), on real processes. Two machines' clocks were five minutes fast, and a boot corrected them. Copies were put back with `cp -a`. The shard served without a confirmed sale.

**Cause.** [A copy was known](../copied-folders.md) by a change time later than the WAL's last record. An earlier one had to pass, since a power cut leaves that.

**Fix.** Two signs that compare no clock with another:

| The copy | Its sign |
|---|---|
| Keeps modification times (`cp -a`, `rsync -a`, `tar`) | A segment was changed before it was modified, which no write leaves |
| Does not (`cp -r`, `scp -r`, `rsync -r --inplace`) | It writes the format file too. The node only renames that and gives it an earlier modification time, so its two times are equal only from its birth |

The second sign is cleared once the WAL has the finding. That also voids the time of the last purge, which the copy had falsified.

My first idea was to doubt a change time before the segment's first record. That misses a clock that is behind by less than the segment's age, which is days on an idle node. The second was to expect the format file never to change, but it is the purge's stamp. The first version allowed no margin below, and three tests of reboots failed: a spare segment is dated by a finer clock than the kernel's.

**What is left.** A copy that keeps times passes if the clock puts it within a quarter second of its last record. The second sign needs a file system with birth times. A clock that is set back between a spare segment's creation and its renaming makes a true folder a copy, which errs towards waiting.

**Test.** `a_copy_is_recognised_although_the_clock_is_behind_its_last_record`. The simulator's disk is told whether it is a copy, so no seed could show this. The fix costs one `stat` at a start.

**A second tester broke the fix.** `cp -r` of a copy from before `finalize` adds a second format file and leaves the folder's own alone, and a copy of `log/` alone touches neither. A second format file is now a sign too, and `log/` has an empty file that nothing writes. A copy of `log/` alone from 0.5.0 lacks that file. The same test has both cases.

A third tester found that creating that file stopped a start on a full xfs disk. A failure is now only logged, and the file is made after the times have been read. The test is `a_node_starts_although_it_cannot_create_the_logs_witness`.
