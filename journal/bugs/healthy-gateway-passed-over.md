# Clients passed a healthy gateway over

**Found by** an independent tester (a model), on real processes of 0.5.0.

Two gateways were restarted in turn, 7 s apart, and a read failed at each restart but the first. A Go client that read once in 6 s, with a deadline that was too short for a dial, never connected.
Half of all new Java clients failed after 10 s if one of a name's two addresses was dead.

**Cause.** A connection keeps the time at which it was asked although that call was refused or cancelled, and later passes for silent (`pool.go` and `Pool.java`).
Java leaves a name's addresses to gRPC, which dials one at a time, for 30 s each.

**Fix.** A call that fails stops that clock. One that is cancelled unanswered leaves a request for a timestamp in its place, so a connection is silent only if a question is really open on it. A stale connection's silence no longer moves the client.
A health check would have been cheaper, but a gateway that is cut off from the cluster answers that, and a client whose calls all have short deadlines would have stayed there.
Such a client did stay if its calls lasted long enough to get a ping. It now moves on when that request fails.

Java has a balancing policy of its own, `Dialler`, which resolves the name and dials the next address after 250 ms.

Both clients also repeat a first call twice if its stream breaks at their last gateway. They did so once, and only on a connection that had worked, so 1 of 47,462 Java reads failed as nginx ended two connections in a row.

**Python and TypeScript** failed the new cases too: they dropped a good connection after one cancelled call, and stayed at a cut-off gateway. They now make the same request, as an ordinary transaction, 0.1 s after a cancellation.

**Tests.** The suite's `finding`, and `aDeadAddressOfANameIsPassedOver`.
