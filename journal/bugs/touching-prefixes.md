# A serializable transaction could not commit after scanning two prefixes that touch

**Found by** an independent tester (a model), with a certificate for `seat/A` and `seat/B`.

**Cause.** The commit's check merges ranges that touch, and a node wanted each range within one prefix.

**Fix.** A range is allowed if every key in it is.

**Test.** `a_serializable_transaction_scans_two_of_its_prefixes_that_touch`. The earlier tests' prefixes lay apart.
