# A new pod beside a dead node stopped the cluster

**The problem.** SIGTERM kept the marker and left no [receipt](receipts.md). SIGUSR1 left receipts and voided the marker. Kubernetes sends SIGTERM to re-create a pod, which empties `/dev/shm`.
With one of three nodes dead, the new pod could not prove its disk, and the cluster waited for `accept-risk`. The shards had their [running receipts](receipts-while-running.md), but those need the meta group, which had lost the same two nodes.

## No stop can be ready for both

A stops while C is silent, and B is its other peer. Take three runs from there.

| Run | What happens | The wish |
|---|---|---|
| X | A starts without its marker, and C stays dead | A and B serve |
| Y | B dies, C returns, and A starts by its marker | A and C commit |
| Z | B is only cut off, and A and C commit as in Y. C dies, and A starts on a snapshot of its disk from the stop | A and B do not serve |

Until the commit Z looks like Y to A and C, and afterwards like X to A and B. So a stop must give up X or Y, unless there is a witness, and the meta group has none.
But X needs the marker to be lost, and Y needs it to stay. A node that knows which will happen gives up nothing.

## Options

The verdicts are by reasoning, except where a test or a planted bug is named.

| Option | Verdict |
|---|---|
| A receipt at every stop, and the marker stays | Loses the commit of Z. This is the planted bug `receipt_keeps_the_marker` |
| A receipt at every stop, and the marker is voided | Safe. But with one node dead, restarting both others needs an operator |
| A receipt with each peer | Loses a commit: the node rejoins by one and commits, goes back, and uses the other |
| A receipt at every stop, under a bond that a start by the marker cancels | Built first, and [taken out](#the-wrong-turn). It gives up Y on every machine |
| The same, but not if the silent peer had said that it stops | Three nodes could then stop in turn. It still gives up Y after crashes, and X beside a machine that was shut down for good |
| A holder that stops gives the receipt up | Nobody may be up to hear that |
| The host's `/dev/shm` in the chart | Restricted pods may not mount it, and a pod that moves loses it anyway |
| A `preStop` hook that sends SIGUSR1 | It does nothing for Docker or other supervisors |
| **The node knows that it is in a container, and then takes SIGTERM for SIGUSR1** | Chosen |

| How it knows | Verdict |
|---|---|
| It is not in the machine's first namespace of process ids | Wrong in a system container, where a node restarts and `/dev/shm` stays |
| The mount's name, or files such as `/.dockerenv` | The same, and each engine has its own |
| **It is process 1** | Chosen as the default of `--keeps-shm`. The container then ends with it |
| **The image says so** | Chosen too. It covers an init process in front of the node, and a pod that shares its process ids |

A wrong belief costs time and no commit. A node that wrongly expects its marker is as after a power cut. One that wrongly expects to lose it is as after an orderly reboot.
The marker is voided only once a peer has agreed to hold a receipt, so the last node to stop keeps it.

## The wrong turn

The first cure let no node know. Every stop left receipts under a bond, and kept the marker. A shard had the meta group for its witness. A replica of the meta group gave a receipt only if just one peer answered, and then needed that one at its next start.
I took that for a rare wait, wrote it into the fault model, and had the P4 judge excuse it. But stopping three nodes in turn is enough to bring it about. It had [three outages](bugs/stop-beside-a-silent-peer.md) that 0.4.1 lacks.

Taking it out removed bonds from the meta group, their three ways to end, a second kind of stop before `finalize`, and the judge's excuse.
One thing that it served now waits again, as in 0.4.1: a reboot after a plain SIGTERM, outside a container and without the systemd unit, beside a dead node of the meta group. That is X, and the price of Y.

Its seeds taught two things that stay.

- Random faults did not catch a receipt that keeps the marker in 600 seeds, since it takes five faults in the right order. That order is now one step of the `rebooting` shape.
- A node can start, heard only by the third, go back to its stop, and rejoin by the receipt. No commit is at stake, but the third cannot know that, and declares the disk old when the two meet.
  A folder that its node has left has [the same fate](old-disks.md#a-folder-that-was-left-behind), and the simulator keeps the same account for both.

I also brought back the rule that a start by such a receipt [asks to be logged](bugs/receipt-on-a-copy.md). No story caught its planted bug, because the meta group logs every boot since format 7. So it went again.

## Measured

Three nodes and four shards on one busy host, with two writers, and one run of each. The figures are from the last start until a write and a scan had succeeded. No acknowledged write was lost in any run.

| What happens | 0.4.1 | Receipts at every stop | Now, in a debug build |
|---|---|---|---|
| SIGTERM to C, A and B in turn, and A and C start | 0.2 s | Not in 15 s | 0.2 s |
| C dies, A gets SIGTERM, B dies, and A and C start | 0.2 s | Not in 15 s | 0.2 s |
| Before `finalize`, C dies, and A and B restart together | 0.2 s | Not in 15 s | 0.2 s |
| C dies, and A gets SIGUSR1 and loses its marker | 1.2 s | 0.7 s | 0.6 s |
| The same with SIGTERM, as process 1 | Not in 15 s | 1.2 s | 1.2 s |
| The same with SIGTERM, outside a container | Not in 15 s | 1.2 s | Not in 15 s |

## What still waits

- A node leaves receipts, and their holder dies or restarts while it is away. It then needs both peers.
- So two survivors of a dead node need an operator if their pods are re-created together. A liveness probe's SIGTERM counts as a new pod, although the marker would have stayed.
- A pod is killed without SIGTERM beside a dead node, on three nodes. That is a power cut.
