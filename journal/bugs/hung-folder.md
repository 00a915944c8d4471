# One node's bad mount hung or ended a backup or a restore

**Found by** a tester (a model), who made one node's calls to a `file://` folder hang or fail. 0.4.0 has it too.

| How it showed | Cause | Fix |
|---|---|---|
| The command stood for as long as the mount hung. A restore kept every shard closed | A job was given up only if its node fell silent, and a folder's calls had no time limit | A node fails the job once the folder has answered nothing for a minute, and later jobs at once until it answers |
| `ENOSPC`, `EIO` or `ESTALE` ended the command at once, and read as "there is no folder" | Only S3's errors counted as ones that may pass | So do a node's errors of a folder, and the command's failed writes |

In both cases the job then goes to another replica. A limit on each call was not chosen, since a folder that is only slow would fail it, and calls that were given up would pile up.
A read that fails in the command still counts as damage, so that one bad sector does not keep earlier moments from being restored.
The first version left a restore's checks to the nodes alone, so a bad sector failed it after a minute and named no moment. A second tester found that. Every third attempt is now made in the command.

**Cost.** A backup into a folder that is full for every node fails after a minute, not at once.

**Why the tests missed it.** Their faults of the storage were all S3's.

**Tests.** `a_node_gives_up_a_read_that_hangs`, `an_error_of_one_nodes_mount_may_pass`, and those of `mount.rs`.
