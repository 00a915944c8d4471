# A large hold could never be resumed over a slow link

**Found by** an independent check of the clients, with 12 MB of writes and 1 MB/s between the gateway and the nodes.

**Cause.** The gateway sent no pings while it fetched the hold, so Python took it for dead after 10 s.

**Fix.** Pings begin with the stream.

**Test.** `test_a_slow_resume_is_not_taken_for_a_dead_gateway`.

**Cost.** None.
