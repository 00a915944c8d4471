# Behind a gateway, a cut of half the lease lost it

**Found by** fault tests that drop packets. [gateway-liveness.md](../gateway-liveness.md) has the earlier figures.

**Cause.** After a cut, the application's echo waits for TCP's next retransmission, up to as long again. `grpcio` gives no access to the socket on which that could be capped.

**Fix.** A new connection has no backoff. Once a stream's echoes are unconfirmed for two and a half pings, Python dials four times a second, and answers pings for it there.
Each such echo names its streams, or it would renew one whose cancellation is stuck too. Silence would be the wrong sign: after an inbound cut the gateway's pings come again while the echo still waits.
It stops after two leases, so a connection that is dead for good frees its locks.

With `nft` dropping the application's packets in a network namespace, and the cut starting at three points between pings, this many holders could commit:

| Lease, cut | Before | After |
|---|---|---|
| 5 s, 3 s | 3 of 3 | 3 of 3 |
| 13 s, 10 s | 0 of 3 | 3 of 3 |
| 20 s, 16 s | 0 of 3 | 3 of 3 |

**Tests.** `test_a_lease_outlasts_a_stuck_connection_but_not_a_hold_that_was_dropped` and `test_a_connection_that_stays_stuck_loses_its_locks`.

**Cost.** Those dials during a cut, and a mutex for the whole gateway as a stream opens and closes. A live application whose one connection is dead keeps its locks for about three leases, unless it makes a call.

## A half-closed stream

This has no fix on the stream itself. Nothing more can come from the application, so one that lives and one that is cut off look the same. The second must lose its locks within the lease plus 2 s, and so the first does.
HTTP/2's pings would not tell, since a proxy or a hung application's library answers them. An application that wants to close its side can answer on a `KeepAlive` stream: `test_a_half_closed_stream_is_renewed_by_its_group`.
