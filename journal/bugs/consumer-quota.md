# One limited certificate could take every consumer's place

**Found by** an independent check of the clients. A read-only certificate opened 4,096 names, and a new `backup --follow` was then refused.

**Cause.** The places were counted only in all. So were the 16,384 for watches without a name that are behind.

**Fix.** Of each kind, limited certificates get half, and those with the same limits a quarter.

**Test.** `limited_certificates_leave_room_for_others`.

**Cost.** A limited certificate has at most 1,024 names and parts.

## Two could shut out a third

**Found by** an independent tester (a model), by reading. Two certificates with different limits used up the limited ones' half, of consumers or of named snapshots.

**Fix.** Each set of limits is sure of 16 names, 64 watches without a name and one snapshot, even beyond the totals. Certificates without limits are sure of their half. Only the authority can make new sets of limits, so the table stays bounded.
The rule was written twice, and is now in `meta/shares.rs`.

**Not chosen.** Giving each newcomer half of what is left would take the second certificate's documented quarter away.

**Tests.** The one above, which expected no place for the third, and `two_limited_certificates_leave_a_third_a_name`.
