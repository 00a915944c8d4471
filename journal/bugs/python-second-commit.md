# A second Python `commit()` called a saved order invalid

**Found by** an independent check of the clients, which interrupted commits with a signal and then settled them as the manual says.

**Cause.** `commit()` settled only an outcome that was still open. If the answer had come meanwhile it raised `Invalid`, which means that the work may be done again.

**Fix.** The transaction keeps its commit's timestamp or error, and gives that again.

**Test.** `test_a_second_commit_gives_the_result_of_the_first`.

**Cost.** None.
