# Overload, handoffs, and one controller

The tolerance has [changed since](backlogs.md). This replaces the node's controller of [admission.md](admission.md). What starved nodes did after an outage is in [long-rounds.md](long-rounds.md).

## Why handoffs were late

At twice the capacity a paused coordinator's locks had been seen to come free after 6.6 and 6.8 s of the 7 allowed. I suspected heartbeats that
sat in a backlog, a slow sweep of leases, and graces that follow each other on a stalling leader. It was none of them.

I logged every step of the cut holders and their rivals in three sale nights of 8952d13 at 60,000 a second with `--cores 56`, on one 32-core machine
and its disk. They refused 430,000-660,000 transactions each. Of 15 cuts the slowest handoff took 5.38 s, so the 6.8 s itself did not recur. The nine slowest show:

| Step | Time |
|---|---|
| From the lease's end to its expiry, where one was logged | 13-16 ms |
| From there to the rival's last grant | 13-70 ms. Once 0.15 s across a change of leader, and once 0.4 s behind Raft rounds of 0.3 s |
| From the cut until the rival **stood in line** | Up to 2.1 s, after as many as 34 refusals |

So the rows came free on time, and the rival was a new transaction like any other. A shard whose flushes were behind refused all of those for seconds. A
rival that is refused for longer than the lease sees a late handoff. That is the only mechanism that I found which can add 1.6 s.

| Option | |
|---|---|
| Let the benchmark watch the lock, and not queue for it | The buyer would still not get the seat |
| Never refuse a request that would wait | A hot row under overload would queue without bound |
| **Never refuse the first to wait for a held row** (af1337c) | At most one more request for each holder |

A coordinator that is itself being refused still turns a share of such rivals away unasked, and so does the shard of a rival's other, free rows.

The violation whose text was lost had been printed once, before a long report. It is now printed when it is found, and ends the report too.

A second way to be late: the read-ahead kept a lock call while its connection closed, and then put it in the line that the close had just cleared (44232e9).
A test that only hangs up does not show that, since the read-ahead wins the race. The lock has to wait behind a long read.

## The latch

The old controller had a strict mode that aimed at a wait of 6-15 ms, and left it after 2 s without a refusal. A healthy leader with 400 coordinators waits longer
than that. Its queue is what puts several calls in a packet, so a short aim also lowers its capacity.

| Design | Why, or why not |
|---|---|
| The same with an aim of 100 ms | Still has modes, and a trend detector that takes the burst after an election for growth |
| An aim that shrinks with the admitted share | A machine whose host adds 30 ms to every wait would latch at the smallest share |
| The shortest wait of a window, as CoDel | Under a lasting overload each dip would admit everything for a window |
| **A share that follows the wait, above a tolerance that sinks** (425ca02) | Chosen |

A call is refused at the head of the queue, so the share acts at once, and proportional control is enough: none at the tolerated delay, all at 100 ms more. The
tolerance is 600 ms at first, and sinks to 100 ms in 2.5 s of standing queue. A backlog that drains faster than that is never refused. The read-ahead's
line is part of the same delay, and the four backlogs that were switches are ramps into the same share. Hard bounds on memory stay apart: a round's answers,
parked requests, callers of the oracle, a client that reads no replies, and lock memory.

Twelve machines of 4 cores with three nodes each, 400 coordinators, 30,000 a second for 20 s, in this order. One machine lost 80-200% of a core to its host
in every run. Coordinators did not yet use followers.

| Build | Reactors | p50 / p99, ms | Refused |
|---|---|---|---|
| 425ca02, with huge pages | 2 | 46 / 224 | 0 |
| The same | 1 | 41 / 211 | 0 |
| 8952d13 | 1 | 43 / 498 | 3,848 |
| 425ca02, with huge pages | 2 | 54 / 351 | 0 |
| The same | 1 | 47 / 276 | 0 |

## What the longer queue costs

Under a real overload every call would now wait 100-200 ms, and at first up to 700, where it had waited 6-15. A rival that wants rows on two shards makes
two more calls after its first grant. So once the delay passes 40 ms, a leader puts first locks and first reads in a line of their own, and all else passes
them (2c34b45). The first lock on another shard than the primary does not wait there: its own rollback would pass it, and leave a stray lock.

`scripts/overload 0-2 3-15 80000`, once, on a quiet machine with a disk: 25,988 commits a second during the burst, where [the old controller](admission.md) had 20,000-24,000 on others. No lease was lost, and
checkouts that began 1 s after it had a p99 of 33 ms. But refusals took 250-490 ms at p99, against 56 in the old controller's median second, and the admitted checkouts 300-450 ms against 70-150. That is more than a
queue of 200 ms explains. I suspect that the tolerance grew back whenever coordinators refused by themselves, so it now stays down for a second after a refusal. I did not measure that again.

With a front reactor a backlog can stand in its sockets, where no shard's reactor saw it, and calls took 10 s on starved cores. The front's wait now counts as part of theirs.
