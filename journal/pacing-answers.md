# Large answers are paced by echoes

**Problem.** Behind a proxy that speaks HTTP/2, [a reader's pings waited behind its rows](bugs/signs-of-life-wait-behind-data.md) until its lease ended. The rows stood in the gateway's queue of 32 messages, in the proxy, in sockets and in the client's window of 4 MiB or more.

Only the last option was built. The others were rejected on paper.

| Option | |
|---|---|
| Let a `KeepAlive` renew its members on any connection | The proxy may give it to another gateway. And its pings share the socket from the proxy to the client with the rows |
| A lane for pings in front of the gateway's queue | Most of the rows are past that queue |
| Count an echo of an old ping | The gateway cannot tell a ping that was late from an echo that was, so a dead application would keep its locks for longer |
| A fixed limit on unconfirmed bytes | 128 KiB suits a narrow link, and gives a busy event loop 128 KiB for each round |
| A limit that shrinks when echoes are late | A busy loop's are always late |
| **Twice what has been confirmed in the last 200 ms, from 128 KiB to 2 MiB** | Chosen |

Each piece of 64 KiB has a ping behind it. A narrow link confirms them one by one, so about 400 ms of rows are on their way. A busy loop confirms a round's pieces at once, so its limit grows. The transactions of a `Multiplex` share one limit.
It needs nothing from a client but its echoes, so it also serves the packages of 0.5.0. An application that has closed its side is not paced.

A row of 1 MiB takes 4 s at 2 Mbit/s by itself. So a client may ask for values in parts, and all four do.

**Cost.** A large answer starts slowly: 1 MiB takes three more round trips between client and gateway, unless rows have just been flowing. A stream carries at most 2 MiB for each round trip, which is 30 MB/s at 70 ms. Answers of up to 8 KiB are sent as before.
