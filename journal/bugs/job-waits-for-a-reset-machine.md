# A backup or restore waited for ever after a node's machine was reset

**Found by** an independent tester, a model. A machine that had one of the command's jobs lost power, and was back within about 6 s. The cluster was healthy, and the command neither ended nor failed. 0.4.0 has it too.

**Cause.** The command awaits a job on a connection on which it sends nothing, so it never drew the new kernel's reset. Its pings take new connections, which the restarted node answered.

**Fix.** Every connection of the Rust client has TCP's keep-alive, as the nodes' ends already had. The job fails within about 20 s, and goes to a node again.

**Cost.** One packet each way every 10 s on a quiet connection.

**Why the tests missed it.** They kill processes, whose kernel closes their connections.

**Test.** `a_connection_that_only_waits_is_probed` asks the kernel for the timer. The tester's script replaces the node's network namespace.
