# What the fixes cost a checkout

Old and new builds ran in turns, three times each, on one otherwise idle virtual machine with 32 cores (AMD EPYC). It had three nodes with 12 shards, and the clients.
The commands were `leasehold bench checkout --secs 8`, and the gateway's example `overhead --secs 2`.

## The client's own threads

From 622bb5d to 89ef2e4, which is [this fix](bugs/busy-runtime.md) alone.

| | Before | After |
|---|---|---|
| Checkouts a second | 49,004, 50,981, 55,282 | 35,468, 36,704, 36,906 |
| p50, ms | 4.8, 4.7, 4.4 | 6.7, 6.5, 6.4 |
| p99, ms | 12.7, 7.2, 6.7 | 11.7, 11.3, 11.8 |
| Clients' processor time for each, µs | 71, 69, 64 | 189, 184, 182 |
| Nodes' processor time for each, µs | 318, 303, 282 | 401, 389, 388 |
| Checkouts a second through a gateway | 33,070, 33,956, 35,741 | 24,874, 26,342, 26,859 |

That is 28% fewer checkouts. The nodes probably pay because calls now leave one by one, where a busy application's used to share packets. Giving the shared runtime
one or two threads did not win it back, in two short runs each on a loaded machine.

## All the fixes together

From d168545 to b3f7bf7, which includes the above. The others were not timed one by one. The host was busy in four of these runs: the machine's cores waited for it 0.2, 12 and 0.8 s in all before,
and 18, 26 and 5 s after. So the last pair is the fairest.

| | Before | After |
|---|---|---|
| Checkouts a second | 49,942, 41,494, 50,609 | 30,944, 29,892, 33,636 |
| p50, ms | 4.6, 5.3, 4.8 | 7.6, 7.9, 7.0 |
| p99, ms | 12.7, 14.4, 7.3 | 13.8, 13.8, 12.6 |
| Clients' processor time for each, µs | 69, 72, 68 | 194, 196, 191 |
| Nodes' processor time for each, µs | 306, 326, 302 | 424, 431, 411 |
| Checkouts a second through a gateway | 32,590, 31,449, 35,594 | 21,319, 17,874, 24,604 |

That is 38% fewer by the medians, and 34% in the last pair.

## The later fixes

From 2667060 to eb03b07, which has the fixes for starved clients, lock memory, flushes that wait for the log, and shards that are cut apart. They were timed only together.
The run through a gateway was started without a flag that it needs, so that path was not timed.

| | Before | After |
|---|---|---|
| Checkouts a second | 33,740, 36,149, 36,672 | 35,048, 35,592, 36,964 |
| p50, ms | 6.9, 6.5, 6.4 | 6.7, 6.6, 6.4 |
| p99, ms | 14.7, 11.8, 11.5 | 12.1, 12.1, 11.9 |
| Clients' processor time for each, µs | 198, 188, 185 | 193, 190, 185 |
| Nodes' processor time for each, µs | 421, 400, 394 | 411, 406, 396 |

The median is 1.5% lower, which is inside the earlier build's range.

## Not timed

The fixes after eb03b07 were not timed, since no idle machine was available. Those on the checkout's path are for starved clients, for waiters' places, for an ended transaction's memory,
and for a gateway's pings and arriving requests. The last ones add a few lookups or comparisons to each lock, refusal, heartbeat and client call, two hashes for each key at a gateway, and ten bytes to a commit that carries values. A commit that [first locks what it lacks](bugs/commit-deadlocks.md) takes one more round, which a story counts.
A client also remembers which counters an attempt has reserved from, in [Python](bugs/python-run-meets-its-own-take.md) and in [Rust's `run`](bugs/rust-run-meets-its-own-take.md).
