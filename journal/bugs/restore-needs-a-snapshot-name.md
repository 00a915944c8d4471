# With 256 named snapshots, `restore --shard` is refused

**Found by** an independent tester, a model. The refusal says to drop some snapshots. After one `drop-snapshot` the restore succeeds, and nothing is lost.

**Cause.** The restore keeps its start under a name, so that a repeat undoes no deletion. That name counts against the limit like any other.

**Open.** Going on without the name would let a repeat bring deleted rows back. The fix is a pool of its own for the names of restores, in `Named::has_room`. Only the meta group's leader checks the limit, so that needs no new format. It has not been tried.

**Test.** `a_shard_is_restored_although_every_snapshot_name_is_taken`, which is expected to fail.

The same tester found that the runbook's commands for a lost consumer failed the second time, since their snapshot's name was taken. They now put the time in the name.
