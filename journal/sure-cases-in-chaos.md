# Tests that failed by chance

## Rare cases

`the_promises_hold_under_faults` failed one run in 15, because no abort was judged. Counts of that 20 s run, with about a dozen
clusters at once on a busy machine:

| Judged | Before, 6 runs | After, 8 runs |
|---|---|---|
| Aborts | 0-3 | 9-15 |
| Resumes | 1-6 | 11-22 |
| Expired rows | 1-8 | 9-22 |

Higher odds would have taken transactions from the other shapes, and an abort that races a commit may still lose. So each
coordinator has one more task, which runs these cases at its start and about once a second, on rows of its own.

The second split of a 15 s run came after 10 to 12 s. The fault now splits twice in a row.

## Ports

A port looks free until its node starts, and while that is down, so two processes could choose the same. A process now claims a
block of 20 by binding its first port for UDP. Unlike a lock file, that needs no shared folder and leaves nothing behind.

## Late handoffs during a drain on a saturated machine

Seed 1 drains one node and then cuts off another. With 12 clusters on one disk and a load average of 130 on 32 cores, 3 of 6 runs
handed a row on up to 2.1 s late. So did one run of the test beside other suites, by 2.3 s. None of 8 did on a tmpfs, and none of 3
with 6 clusters on the disk.

In the one run whose logs were read, nodes were held up for 0.15 to 0.25 s at a time, and no sync took the 0.4 s that `chaos` records
as a stall. Three of the drained node's leader transfers timed out, and each shard then had no leader for 0.6 to 0.9 s. Another late run
had no failed transfer, so that is not the whole cause.

CI runs Rust's tests before its other checks start. That takes load away from them, and mends nothing. [The causes](handoffs-on-a-saturated-machine.md) were found later.
