# A serializable commit failed although nobody was changing what it had read

**Found by** reading, after an independent tester, a model, had recorded conflicts on 0.4.0 with no changed row. Whether this explains those that the tester could not is not known.

**Cause.** The check gave way to the holder of a row that was read, if that holder had prewritten any row on the shard. It may only have locked the one that was read, as with a guard key.

**Fix.** Only an intent on a key that was read counts. A serializable rival that has yet to prewrite that key checks later, and finds this transaction's intents. A vote is waited for, as by any read.

**Cost.** One lookup for each of others' locks in doubt in the range.

**Why the tests missed it.** No checker judged a commit's conflict. A rival's intent that is later rolled back is a cause too.

**Test.** The story `a_serializable_commit_passes_a_lock_whose_holder_writes_another_row`, and the planted bug `verify_minds_a_plain_lock`.
