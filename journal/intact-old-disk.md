# `--intact` was believed for a disk that was known to be old

**Found by** an independent tester of the operator's tools, by reading, and then shown in a unit test. The repair would have rolled back no hold and ended no consumer, although commits may have been lost.

**Cause.** To count the good logs, a replica left out its peers' bad disks, but not its own.

**Fix.** It leaves out its own too.

**Test.** `an_operator_cannot_vouch_for_a_disk_that_is_known_to_be_old`.

**Cost.** None.
