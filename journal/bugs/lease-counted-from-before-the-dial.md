# A new lease looked lost after a slow dial (fixed)

**How it showed.** JVMs that had just started on a busy machine said `leaseLost` right after their first lock, five times in one run. The locks were held. An application would have given up a good checkout.

**Cause.** A lease counts from when the client sent a message. Java and TypeScript noted the first as sent when gRPC took it, which is before the connection exists. The first echo's report comes two pings later, so a dial of three fifths of the lease was enough.
Go's gRPC blocks until it has a connection, and Python waits for the gateway to take a first stream.

**Fix.** Java sends its first message when the call is ready. TypeScript waits for the gateway's headers on a connection that is not up yet, which costs that one stream a round trip.

**Test.** `a_lease_does_not_count_from_before_a_slow_dial` holds the dial for longer than the lease. It failed in those two clients, and passed in Go and Python. The run with cold JVMs was not repeated, so that this was its cause is inferred.
A first message that is slow after the dial has the same effect, and rightly: nothing proves when the gateway got it.
