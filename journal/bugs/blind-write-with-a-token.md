# A write that had read nothing got a conflict

**Found by** two independent checks, of the Python client and of recorded histories. A block with one `put` waited for the row's holder, and then failed as `Conflict`.

**Cause.** Python asks for a token before each commit, as any careful program may. That takes a start timestamp, so the commit no longer knew that nothing had been read.

**Fix.** The coordinator remembers that only the token needed the timestamp. Such a commit locks its rows first, which may move the timestamp. It cannot start again after a conflict, as other blind commits do, since the token names its identity.

**Test.** The story `a_write_that_has_read_nothing_waits_even_with_a_token`.

**Cost.** One more round for such a commit.
