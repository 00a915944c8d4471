# The client's engine, and when an application counts as hung

## The problem

[Moving the client to threads of its own](bugs/busy-runtime.md) kept a busy application's leases, and [cost 28% of the checkouts](checkout-cost.md). Every call crossed to a runtime with a thread for each core, even `begin` and `put`.
A checkout made 16.8 system calls and 3.5 wake-ups, and calls left one by one where they used to share packets.

Two bugs came with it. Hangs were guessed from tokio's metrics, and tasks that block and yield changed none of them, so a live application lost its locks. And the runtimes were static: a forked child had their handles but not their threads.

## Options

| | Result |
|---|---|
| Everything on the application's runtime, as at first | Fast, but a renewal waits in its run queue several times, and a commit times out with its answer in the socket |
| Fewer threads in the shared runtime | No gain in two short runs. The crossing is the cost |
| Only heartbeats on the client's thread | The same commit times out |
| **An executor with its own epoll, which either side can drive** | Chosen. Tokio's sockets belong to one runtime for good, but an epoll can be watched by two |

The application's runtime takes the engine's turns. A deputy on the client's thread looks every 20 ms whether it still does, and takes over if not.

## Numbers

A prototype, in release builds on an idle machine with 32 cores:

| | Static runtimes | Prototype |
|---|---|---|
| Sale night at 30,000 a second: p99 | 50-126 ms | 15-18 |
| Capacity | Under 30,000 | 50,000 |
| Clients' processor time for a transaction near capacity | 260 µs | 164 |
| System calls and wake-ups for a checkout | 16.8, 3.5 | 2.8, 0.05 |

It had not been timed with many threads or in the gateway. The finished engine was, in turns with the build before it, three times each for 2 or 3 s. Those were development builds on a machine with a load of 50 to 80,
where the nodes were the limit. So they show what a call costs the client, and say little of rates. The programs were the examples `threads` and `overhead`.

| | Before | After |
|---|---|---|
| 256 payers on 1 thread: µs of processor time for each | 94, 98, 104 | 75, 88, 91 |
| Voluntary context switches for each | 0.61, 0.53, 0.52 | 0.07, 0.12, 0.09 |
| Payments a second | 9,709, 7,741, 7,366 | 10,155, 6,943, 6,365 |
| 512 payers on 8 threads: µs | 109, 85, 96 | 85, 83, 78 |
| Switches | 0.65, 0.66, 0.64 | 0.59, 0.61, 0.60 |
| 512 readers on 16 threads: µs | 25, 25, 26 | 28, 25, 24 |
| Reads a second | 65,769, 88,104, 75,899 | 68,788, 120,169, 93,657 |
| One reader on 8 threads: µs | 313, 252, 150 | 137, 91, 101 |
| Switches | 5.8, 6.6, 5.7 | 1.8, 1.4, 1.6 |
| Gateway with 4 threads: checkouts a second | 2,334, 2,300, 2,271 | 2,760, 2,027, 2,328 |
| Its switches in all | 4,982, 4,741, 5,671 | 2,187, 1,896, 1,883 |

A runtime with many threads gains least, probably because its own workers wake each other.

### The sale night on an idle machine

60 s at 30,000 a second on 32 cores, each build in turn with 8638042. Nothing was refused, and every audit passed.

| Build | Checkout's p50 / p99, ms | CPU for each, µs: nodes | Clients |
|---|---|---|---|
| 2b01db3: range mending and the new snapshot rules, without the engine | 23 / 69*, 15 / 41, 16 / 57 | 327-368 | 364-393 |
| 8638042, beside that | 27 / 148*, 13 / 36, 13 / 34 | 328-374 | 357-391 |
| 286b5fc: with the engine | 7.9 / 14, 7.6 / **163**, 7.6 / 17 | 458-460 | 201-207 |
| 8638042, beside that | 16 / 70, 14 / 55, 15 / 77 | 360-367 | 387-388 |

\* The machine waited over 100 s for its host.

The engine halves the median and the clients' CPU. The nodes use a quarter more, as they did with the prototype, probably because spare cores go to smaller rounds.
The run with 163 ms is not explained. Its median was as usual and its seat maps' p99 was 6 ms, so only writes waited, which points to the disk.
The first pair leaves open whether the changes before the engine cost a little: the CPU is the same, and the two quiet runs were slower.

## What the prototype had wrong

- **A lost wake-up.** The deputy waited for the epoll. If the application took an event first and then hung, the deputy never heard of the timer or the tasks that this turn had left. Each of the application's turns now wakes a deputy that is waiting:
  `the_deputy_finishes_what_the_application_began_with_an_event_that_only_it_saw` fails without that.
- **It could keep a worker** for as long as other threads kept its queue full. It now yields after every turn.
- **A panic in a task** would have left the engine in the middle of a turn.
- **It moved to any runtime that made a call.** Tokio's stable interface cannot say whether a runtime has I/O, and panics if it is asked for it. So only the runtime that connects takes turns, since `connect` has always needed I/O.
  The cost: a client that outlives that runtime does all its I/O on one thread.

## Hangs

A turn has no longest time, so nothing can tell a busy runtime from a hung one within a lease. The promise that a coordinator which reaches its shard keeps its locks wins over freeing a hung application's quickly.
Leases are renewed while the process runs. A watchdog wakes one task on the application's runtime every second, and stops the renewals while that has not run for `hang_timeout`. The 150 lines that read tokio's metrics are gone.

A hung application now keeps its locks for 35 s by default, where it was 5. One whose run queue was longer than that lost them too, until [the metrics came back](bugs/busy-runtime-counts-as-hung.md) as a second sign. The gateway renews only up to each application's last ping, which a hung worker does not read, so its bound is unchanged.

## Threads and forks

Each client has its own two threads. Sharing them through a weak reference and a process id would save threads in a process with many clients, but one deputy would serve all of a gateway's workers, and a fork could still catch that lock held.
The cost is two threads and their runtimes' files for each client, and an epoll for each coordinator.

A child whose client worked showed the next trap: `rand` does not reseed after a fork, so children would have drawn the same coordinator ids, run ids and secrets. The client now reseeds when a fork handler's count has changed.
The same count keeps a child off its parent's sockets.
