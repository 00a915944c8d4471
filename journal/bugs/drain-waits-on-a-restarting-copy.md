# `drain-node` waits for ever on a copy that gets nowhere

**Found by** two independent testers, both models, who checked [the deadlines of commands](status-hangs-in-a-cut.md).

**How it showed.** The node that was to take a replica crashed every 5 s, or its copy stalled while it still heard its leader. The command should fail after 30 s, and was still waiting after 130.

**Cause.** A replica's status did not say how much of a snapshot it had. So the command counted every replica that said it was catching up as progress.

**Failed attempt.** Telling a stuck copy by the words of its status misses both cases.

**Fix.** In format 7 the status names the snapshot and counts its chunks. A copy advances if its log is longer than ever, or if its first or second snapshot has grown.
Counting any attempt that gets further than the earlier ones would let a node that keeps crashing put the end off by chance.
The first test then failed once on a busy machine. By reading, the crashing node's replica of the meta group counted each time that it caught up. So the log of a replica that has been current no longer counts.

**Cost.** The command can fail while a third attempt at a large copy is doing well. The drain goes on, and the command may be repeated. Before `finalize` it waits as it did.

**Why the tests missed it.** Their copies either never began or ran to the end.

**Tests.** `a_drain_whose_copy_keeps_beginning_anew_ends_its_command` and `a_snapshot_advances_while_its_first_two_attempts_grow`.
