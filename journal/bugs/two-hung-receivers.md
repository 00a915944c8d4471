# Two hung disks stopped all of a node's snapshots

**Found by** an independent check of the operator's tools, by reading, and then shown in the simulator. A wiped node was not rebuilt while two new nodes' disks hung.

**Cause.** A node sends two snapshots at a time, and gives one up only when its receiver is silent. A node whose disk hangs still answers.

**Fix.** A snapshot whose receiver has taken nothing for 5 s does not count towards the two. That receiver still gets no second one.

**Test.** `two_receivers_whose_disks_hang_hold_up_no_snapshot_for_a_third`.

**Cost.** Such snapshots stay open, one for each hung node. If they go on, they share the same rate.
