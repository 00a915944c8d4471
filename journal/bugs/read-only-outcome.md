# A read-only certificate was refused an outcome

**Found by** an independent check of the clients. `outcome` said `forbidden` for the token of a commit that had taken no lock.

**Cause.** Such a commit has no record before its verdict, so `outcome` settles it, and that is a write.

**Fix.** Under a read-only certificate it only asks. The question carries the start timestamp, so the primary knows whether a verdict may have been collected. Without a verdict the commit is undecided until somebody settles it.

A first attempt asked without the timestamp. It could not tell a rollback for want of a record from a collected commit, and the original script still failed.

**Test.** `a_limited_client_does_its_own_work_and_is_told_at_once_of_the_rest`.

**Cost.** None.
