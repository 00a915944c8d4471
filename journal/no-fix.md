# Limits that have no fix

Each argument is on paper. Most give two runs that look the same to the nodes, and need opposite answers. [lease-limits.md](lease-limits.md) has the conditions of P4 and P5.
A shard's replicas are A, B and C.

| Limit | Why |
|---|---|
| A virtual machine that is put back with its memory can lose commits | A and B commit while C is cut off. A dies, and B is put back to before the commit. B and C now hold just what they would if B had been paused since then and nothing had committed, and in that run they must serve. Only a word from outside the machine could tell the two apart. |
| A pause that is hidden from every clock can let a zombie commit | If it stops a majority, the run is the same as one without the pause, in which the holder is alive and must keep its locks. |
| With one machine dead, a rebooted one waits for an operator | A and B commit while C is cut off. A dies, and B boots on an older copy of its disk. That looks like a plain reboot after which nothing is missing, since all that B knows is on that disk. Serving would lose the commit, so both runs wait. |
| With two disks lost, so is what only they held, and a transaction may show in part | A commit needs two disks so that it can go on with one down. Another shard may have applied its part of a commit whose other part is gone. Undoing that would undo an acknowledged write that still exists, and all that was built on it. A restored backup is whole, and loses more. So P2 and P3 have the conditions of P1. |
| If all three machines boot, open leases expire | No monotonic clock is left, so an outage of a second looks like one of an hour. After the hour a holder must not commit. Wall clocks could tell, but a wrong one would then let a zombie commit. |
| `lease_lost` is only advice | A pause or an `abort` can fall between any look and the charge that follows it. Only the commit is ordered with the verdict. |
| A link that needs over 2 s for one entry delays a handoff, if every majority needs it | The row may pass on only once the rollback is on a majority. Sooner, a new leader could lack the rollback and let the holder commit. |
