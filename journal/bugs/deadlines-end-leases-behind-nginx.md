# Other calls' deadlines end leases behind nginx

**Found by** an independent tester (a model), on real processes of 0.5.0.

A stall of 1.5 s ended a lease of 10 s, in a Go or Java process that made 800 calls a second with deadlines of 50 ms. Directly and behind HAProxy it did not.

**Cause.** Confirmed in nginx's log. Each cancelled call is a stream that is opened and reset. nginx takes several hundred in one read for an attack, and closes the connection with all its holders.

**Fix.** A connection counts its calls that were cancelled unanswered, and takes no call while there are 64. A [question of the client's own](healthy-gateway-passed-over.md) follows them, and its end shows that the peer has read them.
With at most 128 live streams, that stays under nginx's 256. The gateway's own limit of 20,000 was reached in the same way, beside a pause.

**Cost.** One timestamp for each round trip in which calls are cancelled unanswered, and a new connection while the peer stalls.

**Test.** `neighbours.the_deadlines_of_other_calls_end_no_lease_behind_nginx`.
