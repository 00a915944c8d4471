# With 256 named snapshots, `restore --shard` was refused

**Found by** an independent tester, a model. The refusal says to drop some snapshots. After one `drop-snapshot` the restore succeeds, and nothing is lost.

**Cause.** The restore keeps its start under a name, so that a repeat undoes no deletion. That name counts against the limit like any other.

**Fix.** The names of restores have a pool of their own, which no limited certificate can use. Going on without the name would let a repeat bring deleted rows back.

**Cost.** Up to 256 more names. Only the meta group's leader checks the limit, so it needs no new format.

**Test.** `a_shard_is_restored_although_every_snapshot_name_is_taken`.

The same tester found that the runbook's commands for a lost consumer failed the second time, since their snapshot's name was taken. They now put the time in the name.
