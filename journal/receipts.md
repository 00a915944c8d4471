# A reboot while a peer is dead needed an operator

**The problem.** A boot takes the marker, and a replica without one waits for both others. With one zone down, an ordinary reboot in a second stopped 6 of 12 shards until somebody ran `accept-risk`.
The wait cannot just be dropped: an old image looks the same as a current disk, and may lack a commit that only it and the dead replica had.

## Options

An exhaustive model of one group compared them, with kills, boots, old disks and folders that are left behind.

| Option | Verdict |
|---|---|
| A note on the disk that it was shut down cleanly | An image of a stopped machine has that note too |
| A *receipt* with one peer, given as the machine shuts down | Chosen. It is a marker that a peer keeps. It needs no third party, and a running cluster does nothing for it |
| The same at every SIGTERM, keeping the marker | Loses a commit: the node restarts by its marker, commits with the third replica while the holder is cut off, goes back, and uses the old receipt |
| The same at every SIGTERM, voiding the marker | Safe, but with one node dead, restarting the other two for an upgrade would then need an operator. Today it does not |
| Receipts while running, whenever a voter is silent, and cancelled through the meta group | Safe in the model, and also covers a power cut if the meta group keeps a majority. [Built later](receipts-while-running.md), since a replica has to ignore a returning peer until a meta commit |

So the node must be told that its machine is going down. SIGUSR1 does that, and the systemd unit sends it only if the system is stopping. [A node in a container](orderly-stops.md) knows by itself.

## What each rule is for

| Rule | Otherwise | Story |
|---|---|---|
| The log must end where the receipt says | An old image passes | `p1_a_receipt_does_not_vouch_for_an_old_disk` |
| The holder shows it to one start | The replica commits with the third, goes back to that very log, and uses it again | `p1_a_receipt_serves_one_start` |
| The marker is voided first | The holder misses a start | `p1_a_receipt_takes_the_place_of_the_marker` |
| One holder, the same three voters, and only in memory | Likewise | |

The model lets a receipt raise the floor of a disk that is behind it. Here such a disk just waits for the third replica, which is simpler and trusts less.

The replica first gives the third voter 0.5 s to answer. A start that only one peer has recorded is the weaker kind, so it should be rare.

The receipt first went to the leader. If that had died in the last 0.3 s, the replica still followed it, and the receipt was lost: 4 of 12 shards stayed down.
Trying the other peer afterwards would risk two holders. So the replica now asks the leader, after 0.1 s the other too, and chooses the first that answers. That costs one round trip.

The marker is voided by writing a position of zero, and not by deleting its file. That write already must not leave an older marker behind, and the file also holds the node's lock.

## Measured

A sale night of 500 transactions a second ran on 3 nodes and on 6, in three zones, with one zone killed. The others were stopped with SIGUSR1 and started without their markers, six times in each run.
Each stopped within 0.16 s, and every shard served 0.76 to 1.02 s after its start, in a debug build on a busy machine. The audits found no violation, and no lease was lost.

## What still waits

- **A power cut while a peer is dead, if it stops the meta group too.** With no third party it cannot be decided. The two survivors see the same as if one had been cut off while the other committed with the third, and then went back.
- A reboot after SIGTERM alone, as under another service manager, counts as a power cut.
- A holder that restarts while the machine is down, and a second boot before the replica has caught up.

**Cost.** Nothing while running. A report is a few bytes longer.
