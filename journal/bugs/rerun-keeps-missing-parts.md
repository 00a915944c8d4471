# A backup that lacked a part failed at every rerun

**Found by** an independent tester, a model. One node had not mounted the `file://` folder, and wrote its parts beneath the mount point. The backup rightly failed. So did each rerun after the mount, with `--follow` too.

**Cause.** A rerun goes on from the journal, which listed those parts as stored.

**Fix.** A rerun first looks for the journal's parts, and begins anew if one is missing or short. An outage of the storage does not count.
Reading only the missing parts again was rejected: the journal has no entry that takes a part back.

**Cost.** One more listing for each rerun.

**Why the tests missed it.** They damaged only finished backups.

**Test.** `an_unfinished_backup_that_lacks_a_part_begins_anew`.
