# `status` said "catching up" of a group that had no leader, and the wait was needless

**Found by** the independent check of the last recorded check, in one run of 71. A wiped node had just got the meta group's snapshot, four entries short, when its sender's machine was rebooted.
The group then stayed down for the last 90 s of the run. `status` said that the first node was catching up, not that it waited for an operator, although it did advise `accept-risk`.

**Reproduced** in the simulator and on real processes. The third replica must lack one of the entries that the wiped one waits for. The wiped replica then refuses it its vote, and the
rebooted one takes no part, since one disk is bad and its own lacks proof. That is the documented wait. Of 500 simulated reboots during a refill, 380 left the group down, each with the third
replica behind. The other 120 healed, as did three earlier tries.

**Cause.** A replica that knew how far it must catch up said that it was doing so, with or without a leader. And `status` quoted the recovering replica with the lowest address, which hid the
one that waited for an operator. So it also advised `accept-risk` on the wrong node.

**Fix.** Without a leader the replica says that it needs one. Of a group that is down, `status` names first a replica whose wait `accept-risk` ends. That also covers a replica that waits for a snapshot,
which hid the cause in the same way. Only words change. The wiped replica does not itself ask for an operator, because it cannot tell whether an election is about to succeed.

**Tests.** `a_replica_without_a_leader_does_not_say_that_it_is_catching_up` and `a_group_that_is_down_names_the_replica_that_an_operator_can_help`.

## The wait could be avoided

The wiped replica heard both others while they had proof, so it knows how new a log must be to hold all that it has forgotten. If the rebooted disk's log is that new, and as new as the
other two, nothing is missing. But a report said only that the wiped disk is bad. It now carries that bound, and counts as proof if the asker's log or a reported one reaches it.

I first meant to add the bound to the asker's floor and always go on. A rebooted disk that really is old would then wait for a log that nobody has, without asking for an operator.

`a_leader_that_boots_while_it_refills_a_replica_needs_no_operator` shows the fix. The test of the wording now boots on an old copy, so it also shows that such a one still waits.

**Advice that cost more than it had to.** With an old disk beside two rebooted machines, `status` advised plain `accept-risk` on the old disk's node. That lost no row in two tries,
but it ends holds, consumers and continuous backups, which the manual's `--intact` on the rebooted nodes does not. `status` now gives that command, wherever most of the disks are there and not known to be bad.
