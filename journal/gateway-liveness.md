# Knowing that the application behind a gateway is alive

## The problem

The gateway is the coordinator, so its heartbeats keep a lease alive. They say nothing about the application. A paused
Python process keeps its TCP connection open, and would hold its seat for ever.

## Options

Only the last was built. The others were ruled out by reasoning, not by measurement.

| Option | Why not |
|---|---|
| HTTP/2 keepalive pings | The application would need no code. But any HTTP/2 proxy answers them itself, and their timeout belongs to a connection, while leases differ by transaction. |
| The application sends "alive" every second | A cut that drops only replies would leave it holding locks that it cannot use, which breaks P4. Messages held by a cut and delivered late would also buy time. |
| Renew at the shard only when the application asks | It needs a second heartbeat path in the coordinator, and a message for each transaction. |
| **The gateway pings on the stream, and the application echoes** | Chosen. |

The ping's number is its age in milliseconds, so the gateway keeps no list of pings. An echo counts from the earlier of
its arrival and its ping plus one interval, the same rule as between coordinator and shard. Transactions shorter than an
interval see no ping at all.

The cost is that every client must read its stream in the background.

## What I got wrong at first

I meant to let a commit run to its end whatever the application did. But a commit can wait 30 s for a row that it did
not lock, while holding its other locks. A paused application would have kept those past lease + 2 s. Now silence drops
the commit too, and the answer is `unknown` rather than `ended`, since the commit may have won. The application settles
it by token. `test_a_holder_cut_off_while_its_commit_waits_loses_its_locks` covers it.

The first version also limited buffered writes only for each transaction, and read scans in pages of 1,024 rows, which is
a gigabyte when values are large. Both are now limited in bytes.

## When the application fails, and then its gateway

At first the gateway renewed every open transaction until its own timer ended it. If the application paused and the gateway
died just under a lease later, the shard's lease started from the gateway's last heartbeat: two leases in all. That was
documented as an exception to P4, for no better reason than that it was not built. Only the last option here was built.

| Option | Worst hold after the silence | |
|---|---|---|
| List a transaction only while its last echo is fresh | Lease + an interval and some slack | No change on the wire. But with an election at the end it passes lease + 2 s, and an application whose echoes are always slow would lose its locks. |
| Send each echo's age, for the shard to subtract | Lease + half a lease | A heartbeat that is held up on its way moves the echo later by as much. Subtracting from the capped time instead counts a stall twice. |
| **Send the echo's time on the shard's own clock** (9d4987a) | Lease + 50 ms | Chosen. |

The coordinator knows a reading of the lease clock and when it heard it, so it can put the echo on that clock. The shard takes
the lower of that and what it would have taken anyway, so the gateway's clock can only shorten a lease. Times are rounded up to
50 ms, which lets transactions share one and keeps the message and the log entry small.

The price is that the shard's deadline now lags the gateway's by up to one heartbeat. An application that comes back late in
its lease could miss the next turn, so such an echo brings the heartbeat forward. `test_leases.py` has both cases.

## Cuts that lose packets

A proxy that holds traffic still acknowledges it, so no test had met TCP's backoff on this link. The figures here are from
Linux 7.3, with a Python application, a router and a gateway in three network namespaces, and a blackhole route as the cut.

### New transactions on a stuck connection

The Python client kept its connection after a call had failed on it as silent. It now replaces it, and closes the old one when
its calls have ended. Each channel needs its own subchannel pool, or gRPC hands the new one the same socket. gRPC also keeps a
closed channel's socket until the call objects are gone, so it lasts as long as the application refers to those transactions.

One call failed during the cut, and the next began at its end. Each cell has three runs for each kind of cut: both ways, inbound and outbound.

| Cut | Before | After |
|---|---|---|
| 14 s | All 9 failed after 10.3 s | All 9 within 0.01 s |
| 17 s | 1 failed, and 8 took 9.5–10.3 s | All 9 within 0.01 s |

### Leases lost to a shorter cut

The connection cannot be given up early, since its transactions would end with it. `TCP_RTO_MAX_MS` caps the backoff instead.
The kernel's `ip-sysctl.rst` warns that `tcp_retries2` may then need a change. My plan was a fixed cap of a second, with a user
timeout of ten minutes to make up for that. Plain sockets showed that this is not enough. How long one outlived a cut:

| Cap | User timeout | Packets lost | The peer's window was closed | The sender's route was gone |
|---|---|---|---|---|
| None | None | Over 680 s | Over 680 s | Over 680 s |
| 1 s | None | 15.5 s | | |
| 1 s | 600 s | 601 s | **15.5 s** | **15.5 s** |
| 2.5 s | 600 s | | | 34 s |
| 7.5 s | 600 s | | | 90 s |
| 75 s | 600 s | | 600 s | 602 s |

In the last two columns TCP sends probes, and counts them against `tcp_retries2` whatever the user timeout. A fixed cap would
have cost a 60 s lease at a cut of 16 s. So the cap was an eighth of the connection's longest lease, which gives the last three
rows for leases of 20, 60 and 600 s. It is now that [only while probes go unanswered](bugs/python-call-in-a-cut.md).

How many holders could still commit, with the cut starting at three points between two pings:

| Lease, cut | Both ways or outbound: before | After | Inbound only: before | After | With the application's sysctls |
|---|---|---|---|---|---|
| 5 s, 2.5 s | 12 of 12 | 6 of 6 | 6 of 6 | 3 of 3 | 3 of 3 |
| 5 s, 3.5 s | 12 of 12 | 6 of 6 | 4 of 6 | 2 of 3 | 3 of 3 |
| 13 s, 7.5 s | 4 of 12 | 6 of 6 | 2 of 6 | **0 of 3** | 3 of 3 |
| 13 s, 10 s | 0 of 12 | 6 of 6 | 0 of 6 | **0 of 3** | 3 of 3 |
| 20 s, 14 s | 10 of 12 | 6 of 6 | 3 of 6 | 2 of 3 | 3 of 3 |
| 20 s, 16 s | 0 of 12 | 6 of 6 | 0 of 6 | **0 of 3** | 3 of 3 |
| 60 s, 45 s | 6 of 6 | 6 of 6 | 3 of 3 | 3 of 3 | |

A 60 s lease also survived 40 s without the gateway's route, 3 times of 3. An inbound cut loses the echo, which then waits for the
application's own timer. `grpcio` does not give access to its socket, so the client [dials again](bugs/python-cut-detour.md).

## Requests that are sent ahead

The gateway used to read nothing while it held one request, so a commit that was sent behind a lock call hid the echoes. A first
lease needs a sign of life from the last one and a half intervals. With the node paused for 2 s, a transaction with a 5 s lease
therefore waited on, and failed as expired at 5 s. The gateway now reads up to 64 requests or 1 MiB ahead, and it commits.

An application that has closed its side fails in the same way, and still does. It can give no sign of life. Vouching for it would
bring back the second lease if the gateway then died, and the shard takes no first lease that starts in the past. Keeping the
stream open is now a stated duty. `cli_gateway.rs` has both cases.

## Saving round trips

A checkout takes two round trips to the gateway, as it takes two calls natively. Options ride on the first call, writes
ride on the commit, and the token rides on the grant. Only a transaction that locks nothing pays a third, for its token.

## Streams that were left unread

Reading ahead stopped at 1 MiB, and HTTP/2 then kept another 1 MiB of the stream in the connection's 32 MiB window. So 32 streams
with writes behind a waiting lock call stopped every echo on their connection.

| Option | |
|---|---|
| The largest connection window, 2 GiB | Moves the failure to 2,048 streams, of the 20,000 that a connection may have |
| Stream windows of 100 KiB, so that all fit | A large transaction moves 100 KiB a round trip, with its own echoes behind it |
| **Always read, and count what waits against `--memory-mib`** | Chosen. Past the bound the transaction ends as `overloaded`. |

The first two were ruled out by that arithmetic. The first 64 KiB of a stream are not counted, so a full gateway still takes commits.

The test of this, `writes_that_wait_their_turn_hold_up_no_echo`, failed 16 times of 16 on a loaded machine. Its holder read no pings while the other streams were opened, which took
2.7 to 5.9 s of a 2 s lease. It now echoes throughout, and passed 16 times of 16 beside the old one.

## A commit behind a call that failed

A client sent `lock` (if absent) and `commit` together. The lock failed, and the commit overwrote the seat. But a client that reads
the error and buys another seat must still commit, and existing clients have no field in which to say which they are.

| Option | |
|---|---|
| Any failed call ends the transaction | Breaks the second client |
| Refuse what had arrived when the error was sent | Misses a commit that crosses the error on the way. The test has that case. |
| A ping behind the error | A client that acts on the error at once overtakes its own echo, and is refused wrongly |
| A new field that counts the answers read | Exact, but existing clients do not send it |
| **A ping in front of the error** | Chosen. Every client already echoes, and the stream keeps the order. |

Ping numbers became microseconds and strictly rising, so that two in one millisecond differ. Reads that were sent ahead still run. The
price is one more message each way for an error, and a client that never echoes cannot commit after one.
