# A disk that was given up came back, and won

**Found by** an independent check of the operator's tools.

**How it showed.** After the repair from one good disk, a given-up machine was started again. Either it won the next election, and
all 100 orders since the repair were gone, or it kept its own rows while `status` said healthy.

**Cause.** The repair went on one term above the highest reported. The missing disks had used that term and later ones, so Raft
took two different entries for one, and an old log for the newest.

**Fix.** The repair's term leaps by 2^20 to 2^21, and to at least the microseconds since 2026 on the operator's clock. The leap alone
cannot order two repairs from different disks: the earlier one would win half of the time. The same mistake was in four more places:

- A returning replica that had trimmed its log past the leader's entries acknowledged them unseen. It now drops its store.
- A recovering replica took the members with the highest index, which could be a given-up disk's.
- A given-up disk remembered later starts of an emptied node, and could declare it superseded. Incarnations now leap too.
- The lease clock's era was the term shifted by 32 bits, which such terms overflow. It now counts from the logged era.

`accept-risk` also used to mark every replica of the node as risked, even one that was only catching up. Now a replica
begins a repair only if the answers are not enough. Until then its reports do not change, so nobody is elected early.

**Tests.** `raft_nodes/repairs.rs`, which also draws repairs and returning disks at random.

**Cost.** Terms have 14 digits or more after a repair. If the operator's clock is wrong at one of two repairs from different disks,
nothing orders them.

**What is left.** Two given-up disks that come back together, on machines that have not booted, are a majority with proof. Until they hear
the good node they cannot tell that from a cut, and serve the old history. No fix seems possible, so the manual says to empty them.
`two_disks_that_were_given_up_are_no_majority_together` is expected to fail.
