# A disk that is too slow for the reads

A shard of 33 GB needs a random read for nearly every transaction, and cloud disks are sold by the operation. So a node can meet a disk that
gives a fraction of what its load asks for. It should then commit what the disk allows, and refuse the rest. It sometimes committed
[next to nothing](state-engine.md#a-disk-that-cannot-keep-up-with-the-reads), because its loop waited for the disk and its leaders were deposed.

## Which reads?

I had put that down to reads that nobody can foresee. This time I logged every lookup on the loop that took over 15 ms. Three nodes, each limited to 150 reads a
second by a cgroup, had a million accounts and `--memory-mib 128`. Their tables were dropped from the page cache every second, under `sale-night --rate 3000`.

| Lookup | Why reading ahead missed it | Change |
|---|---|---|
| A verdict, 40 times of 57 | Every first lock checks that its transaction has none. By their size the filters let 0.3% through for each run, and those blocks are never cached. | Read ahead too |
| A verdict, still | A heartbeat lists transactions whose first lock is still in the queue | Filters of 20 bits for verdicts, not 12 or 10: by arithmetic, 4 MB for a shard's ten minutes |
| An account, 195 times in one run | After the first election clients go through followers, and relayed calls were not read ahead. That made the next election. | They are split off their message and held. A follower no longer reads for a call that it will pass on. |
| Any | Reading ahead began at 1.3 MB a second, which a slow disk never reaches. I found this by reading, not in the log. | It begins when lookups have waited 2 ms in 100 ms for the disk |

Three alternating runs, with the limit on for 25 s:

| | Before (a512e64) | After |
|---|---|---|
| Commits a second under the limit | 337, 578, 381 | 481, 558, 571 |
| Fewest in one second | 2, 252, 18 | 98, 334, 283 |
| Times that a loop stood still for 150 ms | 31, 26, 26 | 6, 6, 7 |
| Leaders deposed or handed over | 22, 0, 11 | 4, 0, 0 |

No run lost a lease. At 400 reads a second the old build, and one with only the first and last changes, committed 1,300-1,400 and kept their leaders.

Single runs mislead here. One election starts the collapse or does not, and that same build gave 8 commits a second in one run and 463 in the next.

## After a reboot

On [real machines](fleet.md#slow-disks-still-fail-after-a-reboot) that was not enough: rebooted under load on such disks, they committed under 10 a second for a minute. The same
happened here when I killed all three nodes, emptied the page cache, and started them with 400 operations and 15 MB a second each.

**Wrong guess:** that reading ahead was off while calls piled up unread, behind a starting leader. That could happen, so rows now count as cold until calls have shown
otherwise. It changed nothing: 0 commits a second. A backtrace for each slow lookup then showed the cause at once. The 32 MiB of held calls were full, and the rest
went to the loop. I had made that room so that coordinators would see a queue grow and hold back. But after an outage they all arrive at once, and 32,000 calls are 80 s of this disk.

| Option | Verdict |
|---|---|
| Refuse while many calls are held | A quick disk works off the same burst in a moment. Not built. |
| Refuse calls that have waited long | So has every call on a node that was paused or starved. Not built. |
| Refuse a *new* call if, while it stood in line, the threads waited 0.3 s each *for the disk* | Built. Admitted transactions are still read for. |

The stalls that remained were the audit's scans, of which only 256 rows were read ahead. Now the whole page is. Each run had a new cluster. Commits are of seconds 10 to 30 after the kill, and the other rows of all the time under the limit:

| | Before (17c0f11), two runs | After, three runs |
|---|---|---|
| Commits a second | 0, 1 | 1,071, 1,110, 1,356 |
| Longest stall of a loop | 8.4, 6.4 s | 0.7, 0.4, 0.4 s |
| Leaders deposed or handed back | 28, 59 | 18, 13, 11 |

Each run loses the leases that were open, as a restart of all replicas must. The first test above, without a restart, gave 346 a second in one run, with one stall. That is
less than before, perhaps because refused transactions waste their other shards' reads. On [real machines](fleet.md#slow-disks-with-early-refusals) the first minute went from under 10 commits a second to 540 and 855.

Starting cold made a test fail, and rightly: 16 threads finish in any order, so waiters that rejoined a new leader lost their places. That had always been so on cold data.
Each connection's calls now come back in order. The figures above are from before that change.

## What is left

The loop still reads now and then, probably for rows whose table a flush or a merge replaced between the two reads. This test evicts such new tables at once, which a real page cache would not.
A cure for every case needs a shard that can set a request aside at a miss. Every path would have to be restartable, and I did not build it.
