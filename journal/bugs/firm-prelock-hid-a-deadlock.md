# A firm prelock made a deadlock that nobody found

**Found by** an independent tester (a model) who tried to break [prelocks](locks-of-a-retry.md). No release had it.

**How it showed.** A run that had lost a row twice, and a rival, each wanted that row and one on a lower shard. Both waited for all of `lock_wait`.

**Cause.** The work's call asked for the prelocked row again, so the search for cycles took it for a key that the call would give back. But a firm prelock was never given back.

**Fix.** One that a waiting call has asked for is given back. A lock call avoids that, by asking for it only once it has the lower shards. Always giving it back would starve work
that locks a busy guard key along with its row: no conflict names the guard.

The opening also took its firm keys before its weak ones, and those two calls deadlocked: some transfers needed all ten attempts. It now takes all keys weakly in one call, and then makes some firm.

At first such a call could fail as `deadlock`, as in 0.4.0, although two single calls never should. Now it releases its prelocks when it is told of the cycle, and starts again.

**Cost.** Such a call takes its shards one after another.

**Why the tests missed it.** No story had a call wait beside a firm prelock, and the seeds' runs, which make three attempts, seldom lose one row twice.

**Test.** The story `a_firm_prelock_hides_no_deadlock`.
