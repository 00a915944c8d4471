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

## Saving round trips

A checkout takes two round trips to the gateway, as it takes two calls natively. Options ride on the first call, writes
ride on the commit, and the token rides on the grant. Only a transaction that locks nothing pays a third, for its token.
