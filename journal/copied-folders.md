# A node recognises a copy of its folder

**The problem.** Two old copies of folders, started after a reboot, looked just like a power cut, and [a receipt that was used on a copy](bugs/receipt-on-a-copy.md) left no trace once its holder went back too. Both lost commits with no error.

| Option | Result |
|---|---|
| Do without receipts | Two old disks lose a sale just the same in the simulator, and every reboot beside a dead node needs an operator |
| One more witness of each start | Each earlier fix added one. It can go back with the others |
| The folder's path, or its device | A copy is usually put back under the same path, and a device's number can change at a boot |
| The format file's change time | `chown` and the purge's stamp change it |
| **The format file's inode and birth time** | Chosen. No copy of files keeps a birth time, and a rename keeps both. The inode alone is not enough, since a file system may reuse it at once |

The identity is in the node's record, so it needs format 8. It is first written at `finalize`. Until then 0.4.1 can take the folder back, and a folder of an earlier release has no identity to differ from.

| For a copy from before `finalize` | Result |
|---|---|
| It counts as a copy, once some voter is known to be an original (7cb6bf66) | Safe, but true folders that boot before they have recorded `finalize` wait for an operator: 3 of 4,000 seeds of one shape. Two narrower rules still left 1 and 5 of 600 `upgrading` seeds |
| **A replica begins a new incarnation when it hears of `finalize`** | Chosen. Peers already refuse a folder from before a start that they know of, so only a copy taken since the last restart was ever missed. No true folder waits |

That protects a shard from the moment that its third replica has heard the other two after `finalize`. I took that for one heartbeat, but it lasts while the third is away, so [`finalize` waits for it](bugs/copy-that-passes-for-its-folder.md#the-third-replica-missed-finalize).

**A copy over the old files** [keeps that identity](bugs/copy-that-passes-for-its-folder.md). I thought that it must at least change the segment of its last record.

| Option | Result, by reasoning |
|---|---|
| Record that segment's inode too | Sees `rsync`, and not `cp`, which writes into the old file |
| Compare its change time with its modification time, which needs no format | Misses `cp -r`, which sets both. A power cut can also leave them apart, as the segment's rename did |
| Record its exact change time | Costs a second sync, and a power cut may lose either |
| **Each record has the time, and the segment must not have changed over 250 ms later** | Chosen: 7 bytes a sync. A power cut can only make the change time earlier |

`chown` looks exactly like `cp -a`, so it errs towards a copy. Recovery itself rewrites the last record, so it puts the time after it in the same write. If it found a copy, every time is zero until the node has written its finding.
The identity is still needed: a copy of a running node is as young as its last record, and can be renamed into place.

An independent tester, which is a model, broke the first version twice.

| Find | Cause | Fix |
|---|---|---|
| `rsync -a` of a busy node's copy lost seats in 5 of 7 runs | It skips a file of equal size and second, so it left the full segment alone and only emptied the later ones | Those and the log's folder are checked too. Their change time must not be later than both the last record and their modification time |
| A start that was killed in its first 10 ms made a true folder a copy | The start's time was in a new record, after the rewrite | It is in the rewrite |

**The rules.** A copy uses no receipt. Two copies that lack proof wait for `--intact` if some voter is no copy. Three copies start by themselves, since that is how a whole cluster is moved. A marker still proves a copy current.

**A trap.** "A copy until it has caught up" is too short. Of three copies, the one with the best log has caught up as soon as it has heard the others. It would then pass for an original, and the other two would wait. So a replica counts as a copy until its group has committed with it.

**What it cannot see.** A snapshot of the block device keeps the inode and the change times. A copy over the old files is missed if the machine's clock has been set back to before that copy's last record. A file system whose inodes change at each mount makes every reboot look like a copy, which costs only the receipts.

**A case that was never one.** The manual said that a folder which its node had left could serve with a replica that was removed before. A removal commits on three of four voters, so one of those two has it in its log, and has by then adopted the four voters. The other cannot win its vote, and it cannot win with two.
`a_folder_that_was_left_does_not_serve_with_a_replica_that_was_removed_before` tries both ways round, and the row has gone.
