# Open: `drain-node` waits for ever on a copy that gets nowhere

**Found by** two independent testers, both models, who checked [the deadlines of commands](status-hangs-in-a-cut.md).

**How it shows.** The node that is to take a replica crashes every 5 s, or its copy stalls while it still hears its leader. The command should fail after 30 s, and was still waiting after 130.

**Cause.** A replica's status does not say how much of a snapshot it has. So the command counts every replica that says it is catching up as progress.

**Failed attempt.** Telling a stuck copy by the words of its status misses both cases.

**Not tried.** The status could give the number of the last chunk, in format 7. The command would have to forgive a large copy that begins anew once, and the time that it takes to sync.

**Test.** `a_drain_whose_copy_keeps_beginning_anew_ends_its_command` is expected to fail.
