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

## Forks

Workers that were forked from a parent with a client hung or aborted. With grpcio 1.86.1, there were three causes.

| Seen | Cause | Now |
|---|---|---|
| A child that only slept was aborted: 1 of 3 with an idle parent, 1 of 100 with a busy one | gRPC's core has fork handlers on by default, although its Python layer says that they are off. They start threads in the child, on the parent's sockets. | They are switched off at the first call: 0 of 103 |
| A child's own client hung | The asyncio layer has one poller thread for the process, which the child lacks and never starts again | The call is refused, with the cure |
| A child hung although the parent had closed its client: 4 of 30 | gRPC's threads end a moment after its last object | A fork waits for them: 0 of 100 |

For the third I first tracked gRPC's Python objects with weak references. All were gone in each of the 30 runs, with up to 19 native
threads still there. So the threads' names in `/proc` decide, and where there is no `/proc` the child is refused.

Connecting at the first call makes the commonest case work, a client that is created at import and used in forked workers.

A transport in pure Python would work in every child and under gevent. I did not build it: it would replace the best-kept gRPC library
for cases that have a one-line cure.

## Signals

A test calls the client from a signal handler, 200 times, in the middle of other calls. It passed several times, and then hung on a busy
machine. I had removed the client's own lock and forgotten the one inside `concurrent.futures.Future`: the handler can run while its thread
holds that, and the loop's thread needs it to deliver the interrupted call's result. A stack dump of a tighter loop showed
just that. Results now go through a `SimpleQueue`, which is reentrant. Other shared locks exist, such as `logging`'s, so a waiting call also
watches that the loop still runs.

## Errors that gRPC does not explain

Missing TLS and a node's port were both "Socket closed", and an expired certificate was `TSI_DATA_CORRUPTED`. The text has too little to
tell them apart. So after a stream fails unanswered, the client connects once with `ssl` and reads the first bytes or the alert. Calls
that fail within a second share that.

## Not tried

Running several transactions, one after another, on one stream would save the set-up of a gRPC call for each. It would also
make a late `ended` or echo ambiguous, and tie an idle client to a gateway that is stopping.
