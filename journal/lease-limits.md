# Conditions of P4 and P5 that stay

**Found by** reading the conditions that earlier failures had added to the promises. These three were argued on paper, and no fix was built.

| Condition | Why it stays |
|---|---|
| A standstill of all replicas that outlasts a lease ends it | Nobody answers meanwhile, so every heartbeat that waits in a socket echoes the same old reading. A coordinator that lived throughout then looks like one that sent them all at once and was paused, and that one must not commit. |
| Each shard may lose its leader only once in the 2 s | A rollback and a grant must each be logged, and each election takes time. Leaders that keep failing can take any amount. |
| A lock request that arrives late takes a new lock | The row's shard could tell that it is late only by asking the primary before every grant. It asks 50 ms after the row is in somebody's way. |
| P4 has no time for an election on disks that take 0.2 s to sync | The candidate's vote, a voter's, the term's first entry and the rollback are synced one after another, and then the row's shard logs the grant. That is 1 s, after the 0.3 s in which a leader must be allowed to be silent, and a vote that is so slow is often split. The simulator judges P4 there while no leader changes. |
