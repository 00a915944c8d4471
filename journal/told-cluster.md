# An empty node is told its cluster

## The problem

An empty node took its cluster from whoever dialled it. Two fixes ranked the callers, [by their leaders](bugs/earlier-cluster.md) and [by a second of listening](bugs/two-serving-clusters.md). Each left a case in which the node joined an earlier cluster with no error, since it cannot rank one that it does not hear.

## The decision

It joins only a cluster that `--cluster`, a file, `init` or `add-node` has named. It no longer listens for a second first.

A flag alone would have ended the bug, but then no emptied node would rejoin by itself. So every member records its cluster outside its folder.

| Where | For | Against | Used |
|---|---|---|---|
| Beside the folder, as `--dir` spells it | Needs no setting. Outlasts a new disk behind a mount point or a link | The parent may be read-only, as under the systemd unit | By default |
| Beside the folder's real path | One file for all spellings | Behind a link, it is lost with the disk | No |
| A file that a variable names | The unit gets a second state directory | The unit must be replaced | In the unit. A flag there would stop 0.4.1 from starting after a rollback |
| The data in a subfolder of the unit's directory | No new setting | Every node must move its data, and a new disk loses the file | No |
| `/dev/shm`, with the marker | Always writable | Changing a disk usually takes a boot | No |
| Inside the folder | A node whose log is lost is empty too, and used to mend itself | Goes with the folder | As well, and first |

## What the first sketch missed

- **A stale flag.** If `init` overrode `--cluster`, the node would serve the new cluster, and join the old one at its next emptying. So the flag binds: commands for another cluster are refused, and so is another cluster's folder. A file only remembers, and commands override it.
- **Half a cluster.** That refusal could come after other nodes had joined. So `init` first admits all nodes, and only then founds the cluster. The status could not carry the flag, since an empty node cannot tell whether its caller knows format 8.
- **A restart after `add-node`.** The admission is written to the files before the answer leaves.
- **The format gate.** An empty node has the oldest format, so it would refuse the new command. That is taken before the gate. It reaches no log and no peer.

## Cost

A replacement machine needs `add-node` or the flag. So does a node whose folder is emptied before it has once started with this build.
