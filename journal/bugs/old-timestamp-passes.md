# A restored cluster still took the old one's timestamps

**Found by** the author of [the first fix](timestamp-of-a-lost-cluster.md), as a known issue. An independent tester (a model) then showed it on real processes, and found it wider than the manual said.

**How it showed.** After a restore and `trust-timestamps`, a watch from a timestamp that a consumer had saved on the old cluster skipped 30 of 31 sales, with no error. A read at it called the row absent that it had committed.
That took an old machine whose clock was 8 s fast. With every clock right, one leap of the old cluster after the new one's restore did it too: 10 of 11 sales were skipped.
Without the command, one old timestamp in 32,768 passed, and only 30,000 transactions could commit while the meta group was away, where 65,000 are promised.

**Cause.** The cluster judged from the number alone whose it was. The old cluster can issue any number.

**Fix.** A restored cluster takes a timestamp [only together with its cluster](../timestamps-with-their-cluster.md). The command and the check are gone, so the oracle issues first steps again, and commits have all 65,000.

**Cost.** On a restored cluster, a program that passes a saved number, a commit's timestamp or a transaction's `start_ts` fails as `too_old` until it gives the cluster too. So does the scan-then-watch of 0.5.0's clients.
A watch from a timestamp makes one more call to the meta group as it opens, on every cluster.

**Why the checks missed it.** They did not: a test that was expected to fail showed it. No seed has two clusters, and the conformance suite had no restore. It has one now.

**Tests.** `a_timestamp_of_a_cluster_that_was_ahead_of_the_line_is_refused_when_the_new_one_reaches_it` and the two after it, `an_unsafe_recovery_forgets_no_restore`, and `conformance/cases/restores.py`.
