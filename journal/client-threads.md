# One client under many threads

## The problem

512 tasks that read on 8 threads got a quarter as much through one `Client` as through eight. Each read took the coordinator's
mutex five times: to begin, to submit, to fetch its result, to end, and in the connection's writer. Under that contention
threads parked, and the coordinator's state moved to another core at every step.

`examples/threads.rs` is the measure: random rows of 100,000, every value checked, three nodes on tmpfs, on an otherwise idle
32-core AMD EPYC virtual machine. Figures are thousands a second, three runs of 2 or 3 s each.

| Design | One client | Eight clients | CPU for a read, one client |
|---|---|---|---|
| One mutex | 46, 44, 53 | 182, 171, 156 | 60-68 µs |
| Flat combining (`ed360ea`): a thread that finds the mutex taken leaves its input for the holder | 110, 111, 139 | 202, 240, 275 | 20-26 µs |
| The same, in a second series | 99, 114, 105 | 208, 227, 213 | 26-27 µs |
| With each connection's reader and writer as separate tasks | 106, 106, 112 | | 25-26 µs |
| An actor: all input goes through an inbox to one task | 164, 165, 155 | | 20-23 µs |
| An actor with a thread of its own | 178, 175, 157 | | 19-21 µs |
| Flat combining, two clients and four | 189, 278, 171 and 225, 240, 206 | | |

The last five rows are from one build and one machine, in turn. The CPU includes the example's own work and its loading of the rows.

I expected combining to win, since it has no hop when nobody is in the way, and [the first design](client-design.md) had rejected the
actor for its hops. But a thread mostly found the mutex free, so the state still moved between cores, and the thread that combined also paid
for waking everybody else. The actor's hop is cheap: tokio runs a task that was just woken next, on the same thread. A thread of its own gains
another 7%, but is one more thing that a process cannot fork or stop.

The actor reached 73-79% of the eight, and would fall further behind with every gain of the nodes, since one coordinator is one core. Two
coordinators were enough. So a client now has up to one for every two threads, and uses another for each 20,000 transactions a second
(`85c8f2f`). I did not spread by default: each coordinator has its own connections and heartbeats, which at 400 processes and 60 shards
are the scarce thing, and a drop and a later no-wait lock of the same key are ordered only within one.

At `17f75cc`, on the same kind of machine, one client read 241, 245 and 237 thousand rows a second, and eight read 221, 235 and 247. Payments on two
rows ran at 76, 74 and 78 thousand against 86, 85 and 86. Nothing failed or was refused.

`put` has no result, so it goes through the inbox too. A task that never yields could then fill memory with writes that the limits
would refuse, so large writes, and any input past 4,096, step the coordinator at once.

## Its own backlog was overload

The throttle took answers that grew from 150 to 350 ms for a saturated network. So did a machine that was starved for half a second, and
a client whose own tasks were the queue. Only the first is helped by refusing. What tells them apart is the number of unanswered calls: a
fixed number of tasks cannot raise it, and after a stall it falls as soon as answers come. The throttle now starts only when that number has
made new highs in 6 of the last 32 ticks with answers, and answers are a second slower than they were (`688eff4`).

The model in `tests/throttle.rs` found three mistakes in that:

- At ten times the capacity, that second admitted 13 s of work. Calls timed out, so the backlog stopped growing, and it never recovered. A
  backlog of 3 s at the *best* pace seen lately now starts the throttle at once. A starved machine's best pace is its usual one, so it keeps its patience.
- The wait before a call is repeated was capped at 4 s. With a longer queue every call was then sent twice. Only waiting that no answer
  bears out is capped now.
- Giving up on throttling 10 s after the slowest answer, rather than after its start, never gave up on a link with a round trip of 1.6 s.

The price is paid in a real burst. With `scripts/saturate clients 20 200 8000` on idle 8-core virtual machines, the burst's second and third seconds
committed 300 and 700-800 where 46b102b committed 2,000-2,100 in each, because new locks filled the link. One run with nearly the old
thresholds had 1,900 and 1,500. No lease was lost. The rest of the burst ran at 1,443, 1,483 and 1,408 a second against 1,767, 1,795 and 1,780, and at
1,411 with the old thresholds. So that loss is not the throttle's. I suspect votes, whose values cross the client's link twice.

`scripts/overload 0-1 2-7` on one such machine completed 7,347 and 7,604 a second at 64,000 arrivals, against 7,414 at 14,000 and 7,636 and 9,329 at
20,000, with no lease lost. That is 88% of the two runs at 20,000, which differ by more than the gap.
