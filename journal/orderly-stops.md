# A new pod beside a dead node stopped the cluster

**The problem.** SIGTERM kept the marker and left no [receipt](receipts.md). SIGUSR1 left receipts and voided the marker. So whoever stopped a node had to know whether `/dev/shm` would outlast it.
Kubernetes sends SIGTERM both to restart a container, which keeps `/dev/shm`, and to re-create a pod, which does not. With one of three nodes dead, the new pod could not prove its disk, and the cluster waited for `accept-risk`.
The shards had their [running receipts](receipts-while-running.md), but those need the meta group, which had lost the same two nodes.

## Options

The verdicts are by reasoning, except where a story or a planted bug is named.

| At every orderly stop | Verdict |
|---|---|
| A receipt, and the marker stays | Loses a commit. The node restarts by its marker and commits with the third while the holder is cut off. Its disk goes back to the stop, and it uses the receipt. This is the planted bug `stop_enters_no_bond` |
| A receipt, and the marker is voided | Safe. But a receipt lives in one peer's memory. With one node dead, stopping both others needs an operator. So does a peer's death during any restart |
| A receipt with each peer | Loses a commit: the node rejoins by one and commits, goes back, and uses the other |
| A `preStop` hook that sends SIGUSR1 | It is the second row for every pod, and does nothing for Docker or other supervisors |
| **A receipt under a bond, and the marker stays** | Chosen |

A bond already was a recorded promise to ignore the third voter until a receipt is cancelled, and it already outlasted a restart. So a stop now enters one, and the next start decides: without the marker it uses the receipt, and with it it cancels the bond.
A shard's last receipt is no longer a kind of its own, and the node has one way to stop. No format changed.
The meta group logs the use of a bond's receipt, so a start by a last receipt no longer [asks for that separately](bugs/receipt-on-a-copy.md).

## The price

This wait, and the voided marker before `finalize`, are outages that 0.4.1 does not have. They count as [open bugs](bugs/stop-beside-a-silent-peer.md).

Take a replica A that has stopped, and its peers B and C. These two runs look the same to A and B:

1. C is dead. A starts without its marker.
2. B is cut off. A starts by its marker and commits with C. Then C dies, and A starts on a snapshot of its disk from the stop.

So if A and B serve in the first, A and C must not commit in the second, until B or a witness has heard of that start. A shard has the meta group for a witness. The meta group has none.
Its replica can be ready for the loss of its marker or for the loss of one certain peer, and not for both.

It chooses by what it sees. If both peers answer it gives no receipt, and can go on by its marker with either. If only B answers, it gives B the receipt, and needs B afterwards.
That costs something only if B then dies, and C comes back. A starts, and `status` says that it waits for B. Any of these ends the wait:

| What happens | Why it is safe | Story in `stops/` |
|---|---|---|
| B answers, also after a boot or on an empty disk | B's old process could still have the receipt only if B now runs on a copy. That is a second old disk | `both_survivors_of_the_meta_group_stop_and_come_back`, `an_empty_node_in_the_holders_place_ends_the_wait` |
| The map no longer lists B | That change of voters is in B's log, and voids the receipt | `a_holder_that_has_been_drained_is_not_awaited` |
| `accept-risk` | The operator says that B is gone | `an_operator_can_give_up_the_holder` |

I tried on paper to let the meta group witness its own bonds, since B takes part in every commit that A does not. But the receipt is needed just when the group is down.
B would have to find the cancellation in a log that it has not applied, and "B's log has not grown" is no substitute: a leader without a majority goes on appending.

## The hard cases

| Case | What happens | Test |
|---|---|---|
| A copy of the stopped folder is put back later | A copy of files uses no receipt. A snapshot of the disk finds it cancelled, or already shown to a start | `p1_a_start_by_the_marker_cancels_the_receipt_of_the_stop` |
| The stop is cut short | The bond is durable before the receipt leaves. Before that the stop is a crash | `a_snapshot_of_a_stopped_node_loses_nothing_wherever_the_stop_is_cut_short` |
| All nodes stop together | A node that is stopping holds no receipt, so the last waits out its second. All three come back with any mix of markers. Two come back by themselves unless the missing one is the meta group's holder | `nodes_that_stop_together_come_back` |
| The holder runs 0.4.1 | It keeps these receipts as it does running ones, but acknowledges none. So the giver sends a question along, and waits for the report | |
| The giver goes back to 0.4.1 | That honours a shard's bond. It would have the meta group cancel its own bond, unheard by the holder. So until `finalize` that replica voids the marker instead | `p1_before_finalize_a_meta_receipt_takes_the_place_of_the_marker` |

The last row is the second option again, for a node of the meta group beside a silent peer. It goes when format 7 does.

## Measured

Three nodes and 12 shards on one busy host, in a debug build, with three runs of each. One node got SIGTERM and was started 0.5 s later. The second figure is from that start until `status` said that the cluster serves.

| The third node | The marker | 0.4.1 stops in, and serves after | Now |
|---|---|---|---|
| Is up | Stays | 0.11 to 0.14 s, and 0.04 to 0.18 s | 0.14 to 0.18 s, and 0.11 to 0.16 s |
| Is dead | Stays | 0.12 s, and 0.40 to 0.48 s | 0.13 to 0.14 s, and 0.40 to 0.48 s |
| Is dead | Is lost | 0.14 s, and never (one run) | 0.14 to 0.15 s, and 0.77 to 1.30 s |

In the last row the meta group first gives its third voter 0.5 s, and the shards then ask it. Beside a dead node, with or without the marker, it also served within 1.3 s when the holder ran 0.4.1, when the giver went back to that, and when it came from that by SIGUSR1.

## What the seeds showed

Orderly stops among the `rebooting` shape's random faults did not catch `stop_enters_no_bond` in 600 seeds. It takes five faults in the right order. With that order as one step of the shape, seed 18 catches it.

That step made four seeds of about 1,500 wait for an operator whom the simulator did not send. The node had restarted by its marker, heard only by the third. Then its disk went back to the stop, and it rejoined by the receipt.
No commit was at stake, but the third cannot know that, and declares the disk old when the two meet. The simulator had counted it as healed by then, and had spoiled or rebooted a second one.
A folder that its node has left has [the same fate](old-disks.md#a-folder-that-was-left-behind), and the simulator now keeps the same account for both.

## What still waits

- A node loses its marker, and a peer dies while it is away. The meta group then waits. A shard does if that peer was the holder, which is its leader where possible.
  Receipts with both peers would serve a shard in either case, with the meta group allowing only one use. Its cancellation would need both holders or the meta group. That is not built.
- A node loses its marker, and the holder restarts while it is away.
- A pod is killed without SIGTERM beside a dead node, on three nodes. That is a power cut.

SIGUSR1 used to give the meta group's receipt among two live peers too. That helped if the other peer then died, and stopped the group if the holder did. It now does as SIGTERM does.
