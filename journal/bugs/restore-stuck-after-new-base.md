# An interrupted restore refused its own backup, and accepted a fork of it

**Found by** an independent tester, a model, on 0.4.0: once the backup had finished a new base, every repeat was refused. The second half came from reading that code.

**Cause.** The repeat planned from the newest base, and compared that with the marker's. And the marker named the backup only by its id, although it counts parts. A copy that was followed by itself has the same id and other parts, so a repeat from it could pass over commits.

**Fix.** The marker's id now covers the ids of all the parts, and the repeat takes the plan that matches it. A marker of 0.4.0 is still accepted. 0.4.0 refuses a new one as another backup's, so a restore that this release began must be finished with it.

**Why the tests missed it.** The interrupted restore's backup had one base and no copy.

**Test.** `a_restore_goes_on_with_its_own_base_and_parts_and_no_others`.
