# A slow or hung disk took a node past the manual's sum of memory

**Found by** an independent tester (a model), on real processes of 0.5.0.

With `--memory-mib 512` the sum is 1,488 MiB. A follower with 24 shards, whose disk wrote 15 MiB/s under a load of 20, reached 4,173 MiB. One whose disk hung reached 2,118 MiB. 0.4.1 does the same.

**Cause.** The bounds on the log in memory and on sealed memtables were for each replica, and none was for the node. Nor were those for a snapshot's rows, or for the cache of applied entries.
Also, a flushed memtable was freed by its store's flusher, behind every flush that waited. So on a slow disk it stayed, and no bound counted it.

**Fix.** [One budget](../one-memory-budget.md) for the node. Flushed memtables are freed by a thread that never waits for the disk.

**On real processes,** with debug builds on a swamped machine. The node whose disk hung for 45 s grew from 172 to 260 MiB. The slow disk's script reached only half of its load, at which the old build stays within the sum too:
its follower took 812 MiB, and the new one 392. Neither was run at a larger size, or under a limit on memory.

**Why the tests missed it.** They bounded one replica's log, and no seed came near a bound of 256 MiB. A twelfth of the small seeds now have a budget of 256 KiB.
At first those with values of 600 KiB had it too, and seed 87 failed: its leader refused a reader, since one value was more than the whole budget. No node can be started so. Such seeds now have room for 128 values, as the least real budget has.

**Tests.** `a_node_whose_disk_hangs_keeps_no_more_log_in_memory_for_having_more_shards`, `a_follower_whose_store_has_used_up_the_budget_stops_applying_until_it_has_flushed`,
`writes_beyond_one_memtable_count_as_overflow_until_they_are_flushed`, and those of `node/src/budget.rs`.
