# A killed node

The target: at 80% of capacity, the p99 is back to usual within 2 s of a node's death. It took 3 s, and peaked at 100-200 ms.

## What was slow

A checkout holds for about 1.2 s between its lock and its commit, so each second's p99 smears a fault over three seconds. I
bucketed the payments, which have no hold, by the tenth of a second in which they began. Their p95 from the kill on, at 16,000 a
second on a quiet machine, was 176, 78, 14, 11 ms and 179, 82, 11, 10 ms.

So there was one stall of under 0.2 s, and no slow recovery. I had suspected the new leaders' cold caches, their queues, and the
coordinators' search for them. None of those shows. The third second was the echo: a tenth of the checkouts that locked
during the stall hold for 2 to 3 s, which is just over 1% of that second's.

Followers already stood for election when their leader's connection closed, so the stall should have been a few milliseconds.
The nodes' logs showed two causes.

**The connections closed late.** Linux frees a dying process's memory before it closes its descriptors. From SIGKILL to the end of
file on a socket, for a process that does nothing else:

| Resident MiB | 10 | 300 | 600 | 1,200 |
|---|---|---|---|---|
| ms | 2 | 49 | 89 | 174 |

At 2 GiB the election timeout comes first, so on a real node the shortcut did nothing. The simulator closes connections at once,
and could not show this.

**The first in line could not win.** Two of five groups got their leader 45 ms after the others. Under load one follower is
often an entry behind. If that one stood first, the other refused it and then waited out its own turn.

## Options

| Option | Verdict |
|---|---|
| Count a checkout in the second in which it began | By that series the target was met already. But the stall would stay. |
| A shorter timeout while traffic is dense | It must still outlast a beat of 50 ms, so it gains little, and every stall of a loop would cost elections. Not built. |
| Huge pages, which are freed faster | They cause stalls of their own ([shifts.md](shifts.md)). |
| A second process that shares the memory, and frees it afterwards | It shows as a second node of the same size, and the out-of-memory killer ends both. Not built. |
| Stand at once when a pre-vote shows a shorter log, and answer one that came just before the leader's end | Built (8e7e904) |
| A connection whose only descriptor is in one sleeping thread's private table | Built (e8454fc), as the *tripwire* |

## Results

`sale-night --rate 16000 --secs 22 --kill-node-at 8` on quiet machines. The last two rows alternated on one, with b13f8ea and a
switch for the tripwire. Each line is a run.

| | Kill to the last new leader, ms | Checkout p99 in the second before, and the four after, ms |
|---|---|---|
| Neither (81059a0) | | 16; 168, 118, 48, 29 |
| | | 16; 168, 149, 103, 16 |
| The election's change | 101 | 17; 129, 109, 53, 19 |
| | 89 | 17; 110, 98, 44, 25 |
| And the tripwire | 13 | 38; 30, 20, 14, 13 |
| | 29 | 18; 38, 27, 15, 14 |
| | 27 | 23; 44, 31, 21, 21 |

The 38 was the end of a bump before the kill.

## What it does not cover

- A machine that loses power closes nothing, and its shards wait for the timeout of 0.3 s. I expect that echo to last 3 s or more.
- If the tripwire's thread happens to be the last to exit, or the kernel is older than 5.9, the connection closes late as before.
- A node has one more connection and one more thread for each node that it shares a group with.
- The node's return still raises single seconds to 34-65 ms. Each handover takes under 5 ms. The rest falls in the seconds in which the
  node catches up, on the disk that it shares with the other two. I did not take that apart.
