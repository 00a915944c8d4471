# Behind a proxy, large writes held up the echoes

**Found by** an independent tester, which is a model. Behind nginx, or HAProxy in `http` mode, live holders lost their locks in two ways. Nothing was committed wrongly.

- An asyncio loop with rounds of a tenth of the lease committed 400 KB, or its neighbours 1.2 MB in all. Node did the same with longer rounds.
- A transaction committed 1.2 MB at a gateway that was stopping. It expired, and so did an idle neighbour.

**Cause.** These proxies part a transaction's stream from the keep-alive stream, so only its own echoes renew it. Those waited in three places.

1. An echo was a request, so it could not pass one that was partly sent. A busy loop sends 56 KB in one or two rounds.
2. A `Multiplex` wrote nothing while it looked for a new stream. That takes several rounds, and 4 s at a gateway that is stopping, again after each 900 KiB.
3. grpc-js reports 1 MiB of writes as done while they are in its retry buffer, even with retries off. The echo waited behind them for the proxy's small window.

**Fix.**

1. Echoes have a field of their own, `Fragments.pongs`, and are no longer a case of the streams' turns. The event loop still writes each, so one that hangs loses its locks as before.
2. They go on during the search. Python hands over in the round that brings each answer. A search that fails is not repeated, since the stream then either dies or has no such limit.
3. That buffer has 16 KiB.

Counting any fragment as a sign of life would have needed no new field. But the data of a hung application would then renew its lease, for as long as a slow link took to carry it.

**Tests.** The suite's `leases.a_busy_event_loop_that_writes_much_keeps_its_locks` and `proxies.a_large_commit_ends_no_lease_at_a_gateway_that_is_stopping`. Both failed in both clients.
The first at first passed without the fix in Python, because a keep-alive stream on a new connection happened to reach the right gateway. It now refuses new connections.

**Cost.** None that showed. Node made 3,035, 2,758 and 3,035 checkouts a second before, and 3,460, 2,933 and 3,799 after, in turns on a shared machine. Python was not timed.

**Left.** The other requests of a `Multiplex` still wait for the search, so such a commit at a stopping gateway takes 4 s. And a busy loop writes slowly: about 35 KB a second with rounds of 0.8 s in Python.
