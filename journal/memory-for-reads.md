# A gateway's memory for reads

**Problem.** [Reads took a gateway to 20 times its flag](bugs/gateway-reads-ignore-memory.md). A read's size is known only once the shards have answered: a key may bring 1 MiB, and a page 1 MiB from each shard.

Only the last option was built. The others were rejected on paper.

| Option | |
|---|---|
| Reserve the worst case before each fetch | A get of 128 small rows would take 128 MiB. Small reads of a shard that is down would hold all of it for 10 s, and stop every other read |
| Count a part once it has been fetched | All that are fetched at once are in memory by then |
| Give requests a limit in bytes | It changes the protocol between nodes, and a fetch still has one for each shard |
| **Count replies as they come. If there is no room, drop them, wait for the size that is now known, and ask again** | Chosen. A read of under 64 KiB takes nothing. Later parts of a large one wait beforehand, by the size of the last, so only a first fetch is wasted |

One whose application has [stopped reading](bugs/paused-reader-blocks-other-reads.md) gives its memory up to those that wait.
A read waits only while it has nothing, so reads cannot deadlock. One that needs more than the whole share takes all of it and runs alone. Pings go on meanwhile.

A lock call cannot be dropped and repeated for free, since it would lose its place in line. So locked values are refused past their share, as they were past the constant.

**Shares, not one count.** With one count, readers or lockers could fill it, and the next small write of a checkout would be refused, which ends its transaction. With a share each, the sum is 3.25 times the flag if all are full at once, and a container's default flag is a quarter of its limit.

**At ten times the first reports,** with `--memory-mib 64`, a debug build and a swamped machine, one run each. The gateway began at 56 MiB, and a holder beside each load committed. No cgroup limited it.

| At once | Peak | Results |
|---|---|---|
| 120 gets of 12 rows of 1 MB | 99 MiB | All answered |
| 600 locks of a row of 1 MB | 117 MiB | 33 granted, the rest `overloaded` |
| 3,000 scans of rows of 8 KB | 189 MiB | 348 answered, 1,688 `overloaded`, 964 `unavailable` |

The last timed out in their first fetches, which nothing paces: the node was asked for 9 GB at once. Before the fix, 60 such scans did that on the same machine.

**Cost.** A transaction makes two more small allocations, and a read takes a mutex for each reply. A gateway with the default flag has 512 MiB for locked values and 256 MiB for what has been read, where it had 1 GiB and 256 MiB for each thread.
