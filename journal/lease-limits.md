# Conditions of P4 to P6 that stay

**Found by** reading the conditions that earlier failures had added to the manual and the checkers. Each reason is on paper.

| Condition | Why it stays |
|---|---|
| A standstill of all replicas that outlasts a lease ends it | Nobody answers meanwhile, so every heartbeat that waits in a socket echoes the same old reading. A coordinator that lived throughout then looks like one that sent them all at once and was paused, and that one must not commit. |
| After a machine boots, its lease clocks can be 0.4 s behind until they hear a peer promptly | All that it knows is a reading and the longest that this can have travelled. Adding that time would put the clock ahead instead, and since clocks only go forward, every boot would take it from every lease of the shard for good. A restart of a process loses nothing. |
| Each shard may lose its leader only once in the 2 s | A rollback and a grant must each be logged, and each election takes time. Leaders that keep failing can take any amount. |
| P4 has no time for an election on disks that take 0.2 s to sync | The candidate's vote, a voter's, the term's first entry and the rollback are synced one after another, and then the row's shard logs the grant. That is 1 s, after the 0.3 s in which a leader must be allowed to be silent. The simulator judges P4 there while no leader changes. |
| A lock request that arrives late takes a new lock | The row's shard could tell that it is late only by asking the primary before every grant. It asks 50 ms after the row is in somebody's way. |
| A shard that misses an `abort` lists the lock for up to a lease | It cannot know of a verdict that no message has brought, and it asks as soon as anybody wants the row. To find out sooner it would have to ask about every lock every 2 s, which is the load that heartbeats are batched to avoid. |
| `check` and `chaos` do not blame an expiry that follows an `Unknown` commit | The client has given up and sent a rollback by then, and a history does not show which reached the primary first. They do blame a rival's grant up to the commit call. The simulator sees the rollback leave, and excuses nothing before that. |

## Conditions that have gone

| Was allowed | Now |
|---|---|
| A zombie had the lease + 8 s without a timely majority | `check` and `chaos` allow the lease + 2 s everywhere, and the simulator no more while the clocks run |
| A detached hold could be told `TooOld` | Its snapshot is kept, and the simulator fails a resumer's commit that is told so |
| Noise excused P4 and P5 | [Only the messages that it strikes do](bugs/judging-under-noise.md) |
