# The coordinators say whose queue it is

After [the dip](whose-queue.md), a last follower that was 0.2 s late or more still cost refusals. So did one that stalled, as on [the fleet's starved hosts](fleet-8.md#what-stands-in-the-way).
Round trips to a follower were the only evidence, and they look the same whether it is late, its link is full, or the leader's is.

All figures are from the simulator, with one seed each: three nodes, one of them dead, 1,000 transactions a second for 10 s, and 40 coordinators unless a row says otherwise.

## The paths to a refusal

| Path | Found | Now |
|---|---|---|
| **The coordinator's own window** took answers that were a second slower for a queue on its link | Nearly all refusals of the old build | The leader marks an answer that has waited in it, if its link is clear |
| The same window **froze** while its answers were marked, and held calls back for as long | By reading | It is lifted after 3 s without a timed answer |
| **A dip** among stalls gets few samples, so it lasted for seconds at one call for each coordinator | Once the first was gone | No dip while the followers have shown headroom |
| **Relaying** through the late follower | 924 calls on six nodes | Only for a delay that the coordinators share |
| The limits on waiting answers and on the log, and deadlines | None was reached, also with 400 coordinators at 4,000 a second | Unchanged |

## The evidence

- **The leader's link.** A first lock names the last reading of the lease clock that its coordinator heard. Its age is a round trip across the leader's link, so no message had to change. A fresh reading shows a clear link. One that is older than a reply which left long ago shows a queue. A stall shows neither, since no reply leaves in it.
- **The follower's link.** Each stall is followed by a burst of commits. If half as much again as the load commits in a period, that link has headroom.
- **A follower that cannot carry the log** had been caught only by the coordinator's window, by accident. It now has a limit of its own, from when an answer has waited for 1 s. Its refusals name `majority`.

## What each change gains

Those refused. *Stalls* has round trips of 20 to 200 ms, and a follower that stands still for two thirds of the time, beside checkouts that hold for 1 s.

| Scene | Before | Marked answers, and no relaying | And headroom |
|---|---|---|---|
| A ramp to 450 ms, with 4 coordinators | 4,171 | 0 | 0 |
| 400 ms at once, with coordinators 150 ms away | 5,910 | 0 | 0 |
| Stalls of up to 1.5 s, at 60% steal | 996 | 0 | 0 |
| Stalls of up to 1 s, with no steal | Not run | 5,001 | 0 |

Two true overloads of 18 s. They ran before the last changes to the rules, and were not repeated:

| The follower's link | Before: commits, slowest | After |
|---|---|---|
| 3 MB/s, with rows of 5 kB and 8 coordinators | 10,302, 10.7 s | 10,399, 7.3 s |
| 400 kB/s, with rows of 500 bytes | 7,807, 7.8 s | 8,092, 4.5 s |

## What failed

| Tried | Result |
|---|---|
| No window at all while the leader's link is clear | The best for late followers, whose slowest checkout took 2.8 s and not 4.5 in the ramp. But a follower's full link collapsed: 3,357 commits and 1,923 failures in the second overload |
| The least wait of a period's answers, as the sign of a standing queue | An overload forms convoys of locks and commits, and the last of each waits little. It never acted |
| The follower's own report of its delay, to tell a stall from a full link | Wrong both ways. A paused process reported nothing, and an overdue link counts as the longest delay |
| Weighing calls by their bytes, as coordinators do | Locks are small and commits large, so the mean let in three times the locks. The second overload made 4,452 commits and not 8,092. The leader's lighter weight errs on the safe side |
| A limit with room for 0.25 s of calls, and not 0.5 | 922 refused in the stalls at 60% steal |
| Believing readings while a window holds locks back | Their wait for it passed for a queue on the link, and calls were relayed through the full follower |
| With headroom, a window that only keeps its floor | It latched when a sale opened: no dip found the higher load. It now grows while the followers keep up |
| Letting the readings rule out a short queue | They are too coarse. A leader that was short of packets relayed too little, and 31 were refused as it left a full host |
| Lifting the limit once it has room for 2 s of calls | It was still holding back rows of 5 kB, whose flood made answers wait for 5 s. It now grows to 16 s |
| Removing the rule for starved followers | A follower that could not carry the log was replaced later, so it stays |

I expected the leader's window to be the main cause. It was the coordinator's.

## Open

- A steady round trip of over a second passes for a follower that cannot carry the log. One of 0.7 s cost no refusal at 500 transactions a second, but no dip takes over 0.5 s for lateness.
- A shard that gets no first locks, or whose coordinators all go through followers, has no witnesses. It has only the dip.
- Headroom counts for 5 s, so a follower's link that narrows just after a burst is found that much later.
