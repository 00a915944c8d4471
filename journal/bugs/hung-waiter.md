# A hung application went on taking locks

**Found by** an independent check of the clients. Ten buyers waited for a seat when their application's only thread hung. It held the seat for 30 s on a 5 s lease, under five identities in turn.

**Cause.** A transaction's first lock call starts over if its lease ends while it waits. It did that on the client's own threads, with a new lease, without a look at whether the application ran.

**Fix.** It starts over only once the application's runtime has run a task, and fails as unavailable if that takes the whole timeout. A call's first try is not held back: making it is a sign of life.

**Test.** `a_runtime_that_runs_no_task_does_not_get_back_in_line_until_it_does`.

**Cost.** After a pause such a call rejoins its line up to 0.1 s later.
