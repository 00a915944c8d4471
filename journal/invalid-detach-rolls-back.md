# A detach that is refused as invalid can roll its transaction back (open)

**Found by** comparing the manual with that of 0.2.0, which said that such a detach changes nothing.

**Cause.** A detach now [prepares the commit](paid-holds.md), so it also finds that a counter would overflow. By then other shards may have prepared, which only a rollback undoes.
In 0.2.0 that detach succeeded, and the commit failed after the card had been charged. One that is too large keeps the locks that it took on written rows.

**No fix was tried.** It needs a request that takes a shard's preparation back, and that late copies cannot undo.

**Test.** `a_detach_that_is_refused_as_invalid_changes_nothing` is expected to fail.
