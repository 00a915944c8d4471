# A detach that is refused as invalid can roll its transaction back (open)

**Found by** comparing the manual with that of 0.2.0, which said that such a detach changes nothing.

**Cause.** A detach now [prepares the commit](paid-holds.md), so it also finds that a counter would overflow. By then other shards may have prepared, which only a rollback undoes.
In 0.2.0 that detach succeeded, and the commit failed after the card had been charged. One that is too large keeps the locks that it took on written rows.

**Attempt, unfinished.** The lock call before the detach was to keep room for each delta, so that an overflow shows while a release can still undo everything, and the size was to be judged before any lock.
That changes how every share of a counter is granted and released. It was written, but not checked in time, and was left out.

**Test.** `a_detach_that_is_refused_as_invalid_changes_nothing` is expected to fail.
