# A gateway that knew of a recovery sold a seat on the disks that it gave up

**How it showed.** A gateway with four threads had answered `incompatible`, with the cluster's new name, and was not restarted. The good node stopped, and the two lost machines came back. The same application then read a sold seat as free, and bought it.
With one thread it was refused, and so it was by 0.4.1.

**Cause.** Each coordinator learnt the new name by itself, and each thread has its own. An idle one had made no call, and the refused application reconnected to it. A busy Rust client has several coordinators too.

**Fix.** All coordinators of a process that began under one name share the next, as they share their last commit. Each looks at it before an operation, a message and a timer, for one atomic load.
The gateway also logs each change of the reason why it is not ready. It had logged only the first, a timeout, and so never the name.

**Why no seed found it.** The simulator restarts every application at the new name, and has one coordinator for each.

**Test.** `only_clients_with_the_new_name_are_served_and_never_by_the_lost_disks` has a busy and an idle client in one process.
