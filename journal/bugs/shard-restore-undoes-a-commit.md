# `restore --shard` replaced a row that was committed while it ran

**Found by** an independent tester, a model, on 0.4.0. Bob bought a seat during the restore, which gave it back to Ann and exited with 0.

**Cause.** It listed the shard's keys once, and then wrote the others blindly. A restore of a whole cluster likewise tested that it was empty only before its long check.

**Fix.** Each batch is an ordinary transaction that locks the rows which are absent, and writes only those. That needs no new format, so it works before `finalize`. The test for an empty cluster is repeated after the check, and once more when the marker is in place.

**Cost.** A batch takes two log entries and a lookup of each row, where a packed one took one entry and none. The locks of a restore that is killed stay for their lease.

**Why the tests missed it.** None wrote during a restore.

**Tests.** `a_restore_of_missing_rows_leaves_what_is_committed_meanwhile_and_waits_for_no_row_that_is_there` and `no_sale_is_undone_whenever_its_buyer_commits`.
