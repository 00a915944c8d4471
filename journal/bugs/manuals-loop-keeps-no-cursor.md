# The manual's watch loop ended in a recovery of the meta group

**Found by** an independent tester, which is a model. After an outage the loop opened its watch by name alone. Since `accept-risk`, that failed as `too_old`, although no history was lost.

**Cause.** A recovery may have lost a name's place, so only a consumer that brings its cursor goes on. The loop kept none.

**Fix.** It keeps the last handled cursor, and passes that as `since`. That costs nothing.

**Why the tests missed it.** They ran the loop without a recovery.

**Test.** `test_the_manuals_consumer_gets_a_commit_again_if_its_handler_was_unavailable` now has the cluster forget the name before the loop opens it again.
