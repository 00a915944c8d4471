# Staying within the limits of proxies

## The problem

Behind HAProxy and nginx as Debian ships them, live holders lost their locks in three ways. All came from `Multiplex` and `KeepAlive`: a hold's stream was silent for 50 s, shared its 1 MiB with other
transactions, and was one of over 100 on its connection.

## The size of a request

nginx counts all that a stream ever sends. This was the hard one, since a transaction that begins small may write much later.

| Option | |
|---|---|
| Take no new transactions on a stream that has sent much | Kept, at 256 KiB, but it is no fix. Forty transactions that lock first and then write 100 KB each still end each other. |
| Drop `Multiplex` | It [halves the rate](small-profile.md). nginx also opens a connection to the gateway for each stream, and Debian allows a worker 768. |
| Share no stream where the `server` header shows a proxy | Not built. It guesses, and costs the same rate behind proxies that have no limit. |
| Transactions that outlive streams, with sequence numbers | Not built. An application that dies would keep its locks for a lease. |
| A `Multiplex` goes on in a new stream before 1 MiB | Chosen. A transaction of any size then passes, which a plain `Transact` does not. |

A move costs two round trips for each 900 KiB, and nothing for a checkout. A balancer may give the new stream to another gateway, so it is tried 32 times for each other gateway that answers.
If all miss, the stream goes on as it is, which only a proxy with the limit [minds](bugs/move-misses-its-gateway.md). The manual's configuration turns the limit off.

What failed:

- **Writing to the new stream at once.** grpc-js reports a write as done while it is still in its retry buffer, so the new stream's data passed the old one's. The gateway was not yet reading that, HAProxy stopped reading the whole connection, and all waited for 50 s. The new stream is now written only after the old one has ended.
- **Moving only if the stream's name had come.** For the same reason Node had "written" 1 MiB before the first response.
- **One limit of 2 s on the search.** It is too short for a starved gateway, and too long for a dead one that the proxy is still dialling. A slow try now gets another beside it.

Two traps were seen on paper. The server's gRPC library shows a cancelled stream as one that has ended, so a move on the stream's end could have joined a commit to half of its writes. And if the gateway took the latest stream that had offered itself, a late one could replace the right one. So the old stream's last message names the new one.

For 70 s behind each proxy, four writers committed up to 3.6 MB at a time, while every few seconds one of two gateways was killed, stopped or paused. Each result was read back directly.
All 1,025 commits were whole, and none of the 31 that failed left a row.

## Idle streams

A member of a keep-alive group gets a ping of its own every 15 s. That is a fifteenth of the messages that the group saves, needs no change in a client, and so also serves 0.4.1's packages.

## Streams on a connection

No gRPC library here shows the peer's limit, and all make further streams wait. So a client with 64 opens another connection. Keeping the newest `Multiplex` in use instead would have kept a stopping gateway from turning work away.
The cost is one connection for each 16 s in which long holds keep beginning.

The old connection takes work until the new one is up. Replacing it at once would turn an outage of DNS into one of the application.
