# A backup that had filled its disk could not be pruned

**Found by** an independent tester (a model), on real processes of 0.5.0. After the disk had filled, ten restarts with a shorter `--retain` each failed with "No space left on device", and deleted nothing.

**Cause.** A start first went on with the unfinished base and the commits. And a base is deleted only after two journal entries and a new manifest, which need room too.

**Fix.** A start that finds something to delete does that before it adds anything, with the same checks and in the same order as later. The room comes from a file `reserve` of 256 KiB, which it deletes first and writes again afterwards.

| Rejected | Why |
|---|---|
| Delete the unfinished base for its room | Commits alone can fill the disk. And in a bucket another writer may just have finished that base |
| Delete before the manifest is replaced | A crash in between would leave a backup that counts as damaged |

**Cost.** 256 KiB. Such a start stores no commit until it has checked the backup and read back the oldest base that it keeps. The cluster keeps them meanwhile, for `--keep`.
A target that 0.5.0 has filled has no reserve, so it needs a little room from elsewhere once. A full S3 service that refuses the trial write at a start is not helped either.

**Test.** `a_shorter_retention_frees_a_target_that_has_no_byte_left`.
