# A transaction that had read nothing conflicted after `take`

**Found by** two independent testers (models).

**How it showed.** `take`, and then a `put` of a row that another had written since, failed as `conflict`. With `add` it committed.

**Cause.** A reservation needs a start timestamp, and the commit took any such timestamp, but a token's, for a sign of a read.

**Fix.** `take` leaves the snapshot unused, as a token does. The commit first locks the rows that it writes, which moves the timestamp. It does not ask again for counters that it has reserved, which would drop the reservation.

**Cost.** One more round for such a commit, if it writes unlocked rows on one shard. With several shards it took that round already.

**Why the tests missed it.** No check asks whether a conflict had a cause.

**Test.** The story `a_take_is_no_read`.
