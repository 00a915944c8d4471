# One Python client for threads and asyncio

## The problem

A blocking client must answer pings while the application's thread is in a payment call. And the rules about unknown
commits should be written once, not once for each style.

## Two designs

**A. gRPC's blocking streams** (commit b1cc122). The transaction was written as coroutines over an abstract transport. The
blocking transport never suspended, so one `send(None)` ran a call to its end with no event loop. Each open transaction had
a reader thread of ours and a sender thread of gRPC's.

**B. The asyncio client on one background loop** (commit 2ff7f10). A blocking call hands its coroutine to that loop and waits.

I chose A first. I expected the hop to another thread to cost more than it saved, and I knew that gRPC's asyncio layer logs
errors when two loops use it.

Then I measured it: 188 checkouts a second from 16 threads, at about 6 ms of processor time each, nearly half of it in the
kernel. The asyncio client took about 1 ms.

Checkouts a second from `python/overhead.py threads N 2`, A and B in turns against the same cluster, with every commit
counted afterwards. The machine was heavily loaded by other work, so only the ratio means anything.

| Threads | A | B |
|---|---|---|
| 1 | 64, 51, 80 | 81, 86, 74 |
| 16 | 139, 166, 180 | 514, 438, 484 |

An earlier prototype of B gave 643, 548 and 361 against 204, 204 and 186.

B is about three times as fast with many threads, about level with one, needs no thread for an open transaction, and removed
the abstract transport. Only the retry loop's ten lines exist twice, because the application's function must run on its own
thread. The decision to retry is shared.

## The two-loop problem was real, but old

With both clients in one process, 200 pairs of calls logged `BlockingIOError` about 400 times on grpcio 1.66 and 1.76, and
never on 1.80, 1.82, 1.84 or 1.86. So the package requires 1.80.

## Not tried

Running several transactions, one after another, on one stream would save the set-up of a gRPC call for each. It would also
make a late `ended` or echo ambiguous, and tie an idle client to a gateway that is stopping.
