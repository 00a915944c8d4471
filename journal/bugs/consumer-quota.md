# One limited certificate could take every consumer's place

**Found by** an independent check of the clients. A read-only certificate opened 4,096 names, and a new `backup --follow` was then refused.

**Cause.** The places were counted only in all. So were the 16,384 for watches without a name that are behind.

**Fix.** Of each kind, limited certificates get half, and those with the same limits a quarter.

**Test.** `limited_certificates_leave_room_for_others`.

**Cost.** A limited certificate has at most 1,024 names and parts. Two with different limits can still use up the places of all limited ones, until an operator drops names.
