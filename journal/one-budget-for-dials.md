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

`scripts/starved-client 60 4000`, on a busy machine, with 100 transactions a second. The second pair ran side by side.

| Build | Connections asked for | Commits | Refused | Leases lost |
|---|---|---|---|---|
| Before | 49,910 and 59,930 | Next to none for over 20 s | 2,157 and 2,295 | 331 and 10 |
| After | 2,502 and 2,635 | Back 3 s after the link | 551 and 376 | 92 and 86 |

## What it costs, and what is left

- A client with hundreds of links finds the end of a long cut later. In the test's model 2,000 links take under a second. One node that returns while hundreds stay silent waits for its turn, which can take many seconds.
- **That link stays full.** Checkouts took 7 to 18 s for the rest of the run, and commits sank to half. I did not trace what fills it. Heartbeats and searches that go to every replica have no budget for the whole client.
