# Leases on a busy event loop

## The problem

Python's asyncio client lost its locks once a round of the application's loop took 0.5 s, with a lease of 5 s. Nothing was blocked: the loop only had many tasks.
`grpc.aio` needs two or three rounds for each read and each write, and a stream has one read at a time. Pings come every second, so they queued, and the client echoed ever older ones.
The gateway rightly counts a late echo from its ping.

A hung loop must still lose its locks, so the echo cannot simply leave the loop.

## Options

| Option | |
|---|---|
| The gateway sends no ping while one is unanswered | Not built. Two echoes are then six rounds apart, so it would bear rounds of a sixth of the lease. A new transaction needs about ten rounds before its first shared ping. |
| The client sends heartbeats on a timer, with its own clock | Not built. An application that can send but not hear would keep its locks, and each write still takes three rounds. |
| A thread renews on a connection of its own, while it sees the loop turn | Not built. Behind a balancer that connection reaches another gateway. |
| The whole client on a thread, as the blocking one is | Not built. That costs a change of threads for each call, and the blocking client has half the rate. |
| Only gRPC's objects on the client's thread. Each round of the loop takes all that has come, and writes the echo | Chosen |

The loop still writes every echo, so nothing about a hung application changes. The owner of a call also never holds an object of gRPC's, which ended the workarounds for forks and tracebacks.

## Results

A lease of 5 s, and rounds of a fixed length for 25 s or more. One hold began before them and one during them. Each figure is the longest round tried that kept both, of 0.3, 0.5, 0.7 and 1 s for 0.4.1, and 0.5, 1, 1.5, 2, 3 and 4 s for the others.

| Client | Direct | Behind nginx, where only a stream's own pings count |
|---|---|---|
| asyncio, 0.4.1 | 0.3 s | Not run |
| asyncio, echoing the first ping of a round | 2 s | 1 s |
| asyncio, echoing the newest | 1.5 s | 1.5 s |
| Node, which needed no change | 2 s | 2 s |

The limit is the first long round: a loop looks at its sockets only after its tasks, so two rounds and a heartbeat interval must fit in the lease. Rounds of 2 s are exactly that, and go either way.

It costs no speed that could be measured. The runs took turns on 32 cores with a load of about 90, and every commit was counted afterwards.

| Checkouts a second | 0.4.1 | Now |
|---|---|---|
| asyncio, 128 buyers | 1,358, 1,193, 1,209 | 1,278, 1,208, 2,026 |
| 64 threads | 480, 713, 655 | 675, 804, 734 |

## What failed

- **`call_soon_threadsafe` to wake the loop.** A forked child that leaves `asyncio.run` takes the loop's wake-up socket out of the `epoll` set that it shares with its parent, and the parent then slept for good. gRPC had never met that, since it has a socket of its own. So has the client now.
- **Echoing at the first ping of a round.** That took the one write that may be under way, and the newest ping waited a round.
