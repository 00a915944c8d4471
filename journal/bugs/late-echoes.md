# The gateway closed a healthy connection with all its holds

**Found by** an independent check of the clients, after some thousands of checkouts with frequent pings on a slow link.

**Cause.** The `h2` crate counts small frames against their connection until they are read. An echo that crossed its stream's last answer was never read.

**Fix.** The gateway reads a finished stream until the application closes it, for up to 30 s.

**Test.** `test_echoes_that_cross_the_last_answer_are_read`.

**Cost.** None.
