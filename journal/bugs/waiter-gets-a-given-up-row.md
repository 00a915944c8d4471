# A lock that waited through `abandon-range` was told that a sold seat was absent

**Found by** an independent tester, a model, by reading where locks are granted.

**How it showed.** Bob stood in line for a seat whose value was lost. The operator gave the range up, and the holder rolled back. Bob's lock returned no value, and he sold the seat again.

**Cause.** A request was checked against the missing ranges when it was served, and not when it left the line.

**Fix.** The hand-over makes the same check. A waiter now remembers that it is a restore's, which may see such a row as absent.

A second tester found the same gap in the new refusal of reads [during a restore's replay](unfinished-restore-shows-old-versions.md). The hand-over makes that check too.

**Cost.** One test of an empty list in each hand-over.

**Why the tests missed it.** They sent every kind of lock after the command, and none before it.

**Test.** `only_a_restore_is_granted_a_row_that_was_closed_while_it_waited`.
