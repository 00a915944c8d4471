# After a large commit, a consumer made a call for each small one

**Found by** a model, which ran a consumer beside a late follower. It began during the benchmark's loading, and then said that it was waiting for "shards 0, 0, 0", some thousands of times.

**Cause.** A consumer cuts its asks to about a page each, by the mean size of the commits in the last batch. After a batch of large ones it took every commit for a page. So a bulk load, or one large commit
on a quiet feed, was followed by a call for each commit and shard, all at once. The message listed a shard once for each call.

**Fix.** At most 16 asks begin at once for one shard. One that does not fit its page goes on where that ended, as before. A leader lets out only 4 MiB to one client at a time, so more would only have waited there. The message names each shard once.

**Test.** `a_batch_of_large_commits_does_not_make_a_call_of_each_small_one_that_follows` made 6,004 calls for 3,000 commits on two shards, and now makes under 50.
