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
| Renew at the shard only when the application asks | It would cover the double failure below, but needs a second heartbeat path in the coordinator. |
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

## What is left

If the application pauses and the gateway dies just under a lease later, the shard's lease starts from the gateway's last
heartbeat. The locks are then held for up to two leases.

## Saving round trips

A checkout takes two round trips to the gateway, as it takes two calls natively. Options ride on the first call, writes
ride on the commit, and the token rides on the grant. Only a transaction that locks nothing pays a third, for its token.
