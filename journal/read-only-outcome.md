# A read-only certificate was refused an outcome

**Found by** an independent tester of the clients. `outcome` said `forbidden` for the token of a commit that had taken no lock.

**Cause.** Such a commit has no record before its verdict, so `outcome` settles it, and that is a write.

**Fix.** Under a read-only certificate it only asks. If there is no verdict, no answer would be true without settling, and the error says so.

**Test.** `a_limited_client_does_its_own_work_and_is_told_at_once_of_the_rest`.

**Cost.** None.
