# Other calls' deadlines end leases behind nginx

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

A stall of 1.5 s ended a lease of 10 s, in a Go or Java process that made 800 calls a second with deadlines of 50 ms. Directly and behind HAProxy it did not.

**Cause.** Confirmed in nginx's log. Each cancelled call is a stream that is opened and reset. nginx takes several hundred in one read for an attack, and closes the connection with all its holders.

**A possible fix.** Bound a connection's unanswered streams, cancelled ones included.

**Test.** `known_issues.the_deadlines_of_other_calls_end_no_lease_behind_nginx`.
