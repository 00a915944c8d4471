# Open: SIGTERM beside a silent peer can stop the cluster

Both cases came with [receipts at every orderly stop](../orderly-stops.md), and 0.4.1 serves in both. No commit is lost. A, B and C are the meta group's nodes, and no disk or marker is touched.

**Found by** stopping and starting real processes, with 0.4.1 as the control.

**Why the tests missed it.** They expected it. The design took both waits as its price, and wrote the first into the fault model.

## The holder does not come back

SIGTERM C, A and B in turn, and start A and C. Nothing serves until B starts, or A gets `accept-risk --intact`. The same happens if C and B die instead.

**Cause.** A's replica of the meta group stops while only B answers, so it gives B a receipt under a bond. It then ignores C until B has cancelled that, since the meta group has no witness.

**Test.** `any_two_nodes_serve_after_all_three_have_stopped_in_turn` is expected to fail.

**The best cure that I see**, by reasoning only. A stop [cannot be ready](../orderly-stops.md#the-price) both for the loss of the marker and for the loss of B, so the cure has two parts:

1. Make the marker outlast whatever keeps the kernel, by putting it on a volume in the host's memory. SIGTERM then gives no receipt of the meta group, and only a machine's shutdown does, as in 0.4.1.
   Shards keep their receipts, since they have a witness. The cost is a host path in the chart, and a pod that moves to another host beside a dead node waits again.
2. For those shutdowns, let a holder that stops in order give the receipt up. B drops it and tells whoever answers, and A accepts that word from C. That helps only if C is up by then, so it does not replace the first part.

## Before `finalize`, both survivors restart

C is dead. SIGTERM A, restart B, and start A. Nothing serves until C returns, or A gets `accept-risk --intact`. One old disk beside such a stop also waits for an operator.

**Cause.** 0.4.1 may take the folder back, and would end a bond of the meta group without its holder. So `give_last_receipt` voids the marker instead, which takes the proof from every shard of the node too. The receipt is only in B's memory.

**Test.** `before_finalize_both_survivors_of_a_dead_node_can_restart_together` is expected to fail.

**The best cure that I see**, by reasoning only, is the first part above: void the marker only when the machine shuts down, where it is lost anyway. That needs SIGUSR1 to differ from SIGTERM again, in the server, the systemd unit and the simulator.

Two shorter changes do not do:

| Before `finalize` | Verdict |
|---|---|
| The meta group gives no receipt | Safe, and cures this. But a reboot beside a dead node then stops the cluster, which 0.4.1 survives by SIGUSR1 |
| It gives one, and keeps the marker | An old disk can count. That is the planted bug `receipt_keeps_the_marker` |
