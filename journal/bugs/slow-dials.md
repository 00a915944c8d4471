# A holder on a slow link could not open a connection

**Found by** an independent check of leases. With round trips of 2.2 s and a lease of 20 s, a holder lost its locks when the leader was killed.

**Cause.** A dial had to end within 2 s, whatever the lease, so the other replicas were never reached.

**Fix.** The dial still fails after 2 s, but its attempt runs on for up to 10 s, and the next dial takes whichever connects first. A longer timeout would have slowed the return from a cut, since TCP repeats a lost SYN ever more rarely.

**Test.** `a_node_that_answers_after_a_dial_has_failed_is_reached_by_the_next`.

**Cost.** One more socket for each connection to a silent node.
