# `add-node` changed another node

**Found by** an independent check of the operator's tools. A new machine had a member's `--advertise`. The command said "Added", added nothing, and overwrote the member's zone.

**Cause.** The cluster knows a node by the address that it advertises, and nothing checked where that led.

**Fix.** The command dials that address too, and refuses if another process answers, or if nobody does and it is another member's. It says "Added" only for an address that was not listed, or was draining.

**Test.** `a_node_that_advertises_a_members_address_is_not_added`.

**Cost.** If the advertised address cannot be reached from the operator's machine, the command waits up to 10 s for it.
