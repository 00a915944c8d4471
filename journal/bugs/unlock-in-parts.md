# A refused `unlock` dropped some of its writes, and the rest committed

**Found by** an independent tester, a model, with no fault. An `unlock` of 40,000 seats and a reserved counter failed as `invalid`. The transaction stayed usable, and committed 13,113 seats in Python and 6,710 in TypeScript.

**Cause.** Both clients send each MiB of keys as a call of its own. The earlier calls had taken effect.

**Fix.** If a later part fails, so does the transaction, and a resumer gives its hold back. The protocol has no way to join the parts, or to undo one.

**Cost.** Such an `unlock` cannot be repeated after a passing failure.

**Why the tests missed it.** None had an `unlock` that was both large and refused.

**Test.** The conformance case `an_unlock_that_fails_partway_lets_no_part_of_its_writes_commit`.
