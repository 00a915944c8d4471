# One refusal after a long outage ended a continuous backup

**Found by** an independent tester, a model, by reading. After S3 had been away for a minute, a single 403 ended `backup --follow`. The manual says that it takes a minute of refusals.

**Cause.** One timer ran from a step's first failure, of whatever kind.

**Fix.** Refusals have their own timer, which any other failure resets.

**Cost.** With expired credentials and a storage that also keeps failing in other ways, the backup ends later. It says that it is still trying.

**Why the tests missed it.** The timer's test gave each step only one kind of failure.

**Test.** `only_a_minute_of_refusals_in_a_row_ends_a_follower`.
