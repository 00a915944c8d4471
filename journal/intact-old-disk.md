# `--intact` is believed for a disk that is known to be old (open)

**Found by** an independent tester of the operator's tools, by reading, and then shown in a unit test. The repair rolls back no hold and ends no consumer, although commits may have been lost. It takes an operator's false word.

**Cause.** To count the good logs, a replica leaves out its peers' bad disks, but not its own.

**Failed attempt.** Leaving out its own too was undone. A disk also counts as bad when its node has since been started on another copy, even one that never took part. An operator who then put the true folder back could not vouch for it,
so the repair ended every hold and consumer. `chaos` does just that in `two-bad-disks`, and failed in all three runs that reached it. A fix must tell a disk that is behind its marker from one that is only superseded.

**Test.** `an_operator_cannot_vouch_for_a_disk_that_is_known_to_be_old` is expected to fail.

**A race in that fault,** seen once in three times after the undoing. The node starts with its marker, so it waits only once a peer has told it of the other start. Its log had no acceptance, so `chaos` seems to have run `accept-risk` before that. It does not run it again,
and reports that the cluster does not heal, while `status` advises that very command.
