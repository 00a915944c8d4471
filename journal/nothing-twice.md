# Nothing twice, and only what the link has to spare

A node that returned [filled its links with copies](bugs/catching-up-fills-the-link.md), and its old entries crowded out the follower that commits needed.

## Finding a loss

A leader took an entry for lost if the follower had acknowledged nothing between two heartbeats. But heartbeats have their own connection, so any queue of 50 ms looked like a loss.

| Option | Why or why not |
|---|---|
| A longer timer | A tester's trial healed in 7 s with it. A longer queue brings the copies back |
| Repeat once the transport has had an echo of a later message | Not built. An echo says only that the entries are no longer on their way. They may be waiting for the follower's disk, and a link that is relayed has no echoes |
| **An empty append behind the entries** | The follower's answer says whether it has them, on any way. It costs a round trip more for a probe that was really lost |

The leader sends one after each answered heartbeat, while the follower lacks anything. That replaces the rewind, the repeated probes and their shortening, and Raft's own handling of heartbeats' answers.

## One window for each peer

All groups' old entries and snapshots for a peer share one window in bytes, which the transport's echoes free. It halves when the round trip has 30 ms of queue, and grows below 15.
That is half of what sets a leader's own window, so catching up yields before coordinators do. A follower still gets as many entries as are logged anew, whatever the window.
The usual round trip is the quickest of 5 to 10 s, so a peer that has become late holds the window down for no longer.

A rate that adapts would have reused the throttle. It was not built, since a rate goes on filling a queue until the news arrives, and a window stops by itself.

## Figures

Simulated, with one follower returning. None had a refusal or an election. Each figure is of both changes together.

| Each node's link | Load | Away | Caught up within | Slowest transaction meanwhile |
|---|---|---|---|---|
| 7.5 MB/s | 150 of 10 kB a second | 15 s | 9 s | 1.1 s |
| 7.5 MB/s | 190 of 10 kB | 15 s | 21 s | 1.0 s |
| 7.5 MB/s, six shards on three nodes | 150 of 10 kB | 15 s | 6 s | 0.1 s |
| 2 MB/s | 40 of 10 kB | 30 s | 21 s | 0.3 s |
| 30 MB/s | 15 of 400 kB | 15 s | 18 s | 0.2 s |
| 40 MB/s | 150 of 50 kB | 60 s | Nearly, in 24 s | 0.4 s |

On real processes, on a machine with a load of 80, the tester's first scene was healthy after 7 s and 85 MB. Before, it was still behind after 61 s and 733 MB.

## Left

- A snapshot's oldest chunk is still repeated after 200 ms without an answer, and the rest of its window follows.
- Questions about a transaction are still repeated by timers, and each answer carries the values again (`shard/src/status.rs`).
- Each reactor has its own window. They see the same queue, so they yield together.
- The throttle's quarter rate under load stays, since it spares the processor and not the link. So does the bound of 16 messages, for a follower that is needed and so has no window.
