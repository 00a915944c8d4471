# One budget for a client's new connections

## The problem

With 1,005 nodes, eight clients on a starved machine opened 1.1 million connections, and were still flooded a minute after the load had ended. The nodes were well. Each link acted alone:

| While | Each link | With 2,000 links |
|---|---|---|
| A lease is running out | Asks for its heartbeats' connection anew every 50 ms | 20,000 a second |
| TCP has retransmitted once | Gives that connection up | 1,000 handshakes at once |
| Round trips take over 2 s | Breaks, and shakes hands again every 2 s | 1,000 a second |

Each is right for one dead node. Together they keep round trips long.

## The design

All three now spend from one budget (`client/src/redials.rs`). It earns 16 attempts a second, or 125 single packets, and saves up to 128 attempts. An attempt that connects within 0.4 s pays for two more.
So links return exponentially once the way is clear, and only as fast as handshakes stay quick.

| Not chosen | Why. These were reasoned, and not measured |
|---|---|
| A limit on attempts in flight | A lost zone's links would hold every place, ahead of the new leaders'. Half of the budget is kept for links that have worked until now |
| A back-off for each link | It bounds nothing while all links fail at once, and finds a healed cut late |
| Charging a link's first attempt too | `status` dials a thousand nodes at once, and must finish in 2 s. First attempts cannot repeat |

## Figures

`scripts/starved-client 60 KBIT`, on a busy machine, with 100 transactions a second. Each cell has the build before, and then the one after. The first and third pairs ran side by side.

| kbit/s | Connections asked for | Commits, once the link is back | Refused | Leases lost |
|---|---|---|---|---|
| 4,000 | 59,930; 2,635 | Next to none for 23 s; back after 3 s | 2,295; 376 | 10; 86 |
| 4,000 | 49,910; 2,502 | Next to none for 20 s; back after 3 s | 2,157; 551 | 331; 92 |
| 8,000 | 27,696; 1,554 | Back after 7 s; after 2 s | 271; 95 | 48; 101 |

## What it costs, and what is left

- A client with hundreds of links finds the end of a long cut later. In the test's model 2,000 links take under a second. One node that returns while hundreds stay silent waits for its turn, which can take many seconds.
- **More leases were lost in two pairs of three.** The link carried next to nothing for a whole lease, so none was promised. I did not trace whether the knocks had saved some, or whether those failed as `unavailable` first.
- At 4,000 kbit/s the link stays full, and checkouts take 7 to 18 s to the end. That link is barely enough anyway: with no starving they took up to 3.4 s. At 8,000 they are back to 25 ms after 6 s.
- Heartbeats and searches that go to every replica still have no budget for the whole client. None of this has run on a fleet.
