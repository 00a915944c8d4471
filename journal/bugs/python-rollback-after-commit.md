# A Python resumer's `rollback()` returned after an unanswered commit or a detach

**Found by** an independent check of the clients. The application refunded the card, and a repeated webhook bought the hold.

**Cause.** [The earlier fix](python-rollback-leaves-hold.md) left the early return of an ordinary transaction, whose `rollback()` never fails.

**Fix.** A resumer's `rollback()` first settles a commit that is in doubt, and then ends the hold. It raises `CommitUnknown`, `AlreadyCommitted` or `Detached` where it cannot.

**Tests.** `test_a_resumers_rollback_after_an_unanswered_commit_ends_the_hold_or_raises` and `test_a_resumers_rollback_raises_once_it_has_detached_again`.

**Cost.** A resumer's `rollback()` in a `finally` raises after a commit. A first owner's still does nothing after a commit or a detach, since 0.2.0 said that it never fails.
