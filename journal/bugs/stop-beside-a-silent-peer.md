# A stop beside a silent peer could stop the cluster

All three cases came with [receipts at every orderly stop](../orderly-stops.md#the-wrong-turn), which no release had. No commit was lost. A, B and C are the meta group's nodes.

**Found by** stopping and starting real processes, with 0.4.1 as the control. The third was found by reading.

| What happened | Why nothing served |
|---|---|
| SIGTERM to C, A and B in turn, and A and C start. Or C and B die instead | A had given B a receipt under a bond, and ignored C until B had cancelled that |
| Before `finalize`, C is dead. A gets SIGTERM, B restarts, and A starts | 0.4.1 would not honour such a bond, so A had voided its marker. The receipt was only in B's memory |
| A's machine shuts down among both peers, and C dies before it has booted | A had given no receipt, so as not to depend on one peer |

**Why the tests missed it.** They expected it. The design took these waits as its price.

**Fix.** A node leaves receipts only if it knows that the stop will take its marker: at SIGUSR1, or in a container. It then always does, and voids the marker. No stop enters a bond.

**Tests.** `any_two_nodes_serve_after_all_three_have_stopped_in_turn` and the one after it, both in `server_reboots.rs` and in `stories.rs`, and the story `a_peer_can_die_while_a_node_that_has_left_receipts_is_away`.
