# A disk that is too slow for the reads

A shard of 33 GB needs a random read for nearly every transaction, and cloud disks are sold by the operation. So a node can meet a disk that
gives a fraction of what its load asks for. It should then commit what the disk allows, and refuse the rest. It sometimes committed
[next to nothing](state-engine.md#a-disk-that-cannot-keep-up-with-the-reads), because its loop waited for the disk and its leaders were deposed.

## Which reads?

I had put that down to reads that nobody can foresee. This time I logged every lookup on the loop that took over 15 ms. Three nodes, each limited to 150 reads a
second by a cgroup, had a million accounts and `--memory-mib 128`. Their tables were dropped from the page cache every second, under `sale-night --rate 3000`.

| Lookup | Why reading ahead missed it | Change |
|---|---|---|
| A verdict, 40 times of 57 | Every first lock checks that its transaction has none. The filters let 0.3% through for each run, and those blocks are never cached. | Read ahead too |
| A verdict, still | A heartbeat lists transactions whose first lock is still in the queue | Filters of 20 bits for verdicts, not 12 or 10: about 4 MB for a shard's ten minutes |
| An account, 195 times in one run | After the first election clients go through followers, and relayed calls were not read ahead. That made the next election. | They are split off their message and held. A follower no longer reads for a call that it will pass on. |
| Any | Reading ahead began at 1.3 MB a second, which a slow disk never reaches. I found this by reading, not in the log. | It begins when lookups have waited 2 ms in 100 ms for the disk |

Three alternating runs, with the limit on for 25 s:

| | Before (a512e64) | After |
|---|---|---|
| Commits a second under the limit | 337, 578, 381 | 481, 558, 571 |
| Fewest in one second | 2, 252, 18 | 98, 334, 283 |
| Times that a loop stood still for 150 ms | 31, 26, 26 | 6, 6, 7 |
| Leaders deposed or handed over | 22, 0, 11 | 4, 0, 0 |

No run lost a lease. At 400 reads a second both builds committed about 1,300 and kept their leaders.

Single runs mislead here. One election starts the collapse or does not, and a build that had only the first change gave 8 commits a second in one run and 463 in the next.

What is left is probably rows whose table a flush or a merge replaced between the two reads. This test evicts such new tables at once, which a real page cache would not.
A cure for every case needs a shard that can set a request aside at a miss. Every path would have to be restartable, and I did not build it.
