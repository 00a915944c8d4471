# Late handoffs on a saturated machine

## The problem

`chaos --seed 1` drains one node and then cuts off another. On a machine whose disk and cores were saturated it handed rows on up to 2.3 s late, once in CI.

Four such runs on two cores and one disk showed it twice. So did two of four whose syncs were stretched, by a preloaded library, to between 10 and 350 ms in spells of 0.7 s.
I laid each late handoff beside the nodes' logs. I had guessed at a reactor that waits for the file system, but a trace of its system calls showed only one sync, as it opens a store.

## Three causes

| Cause | Seen | Now |
|---|---|---|
| A planned transfer takes as long as a failover there, and P4 has time for only one | A drained leader stopped serving 0.2 s before a lease's end, and its successor was then cut off. Another won an election, and at once began a transfer | After a commit of over 50 ms, a transfer to drain or to even the load waits. It keeps 1 s before a lease's end, 0.5 s after an expiry and 2 s after an election, for 10 s at most |
| An election of over 1 s counted as [an outage](bugs/short-outages.md), whose grace adds 1.3 s | Leases expired 1.5 s after a new leader began to serve | A vote shows that there is a majority. Only a gap of 1 s with neither a leader nor a vote is an outage |
| A candidate's patience followed its usual sync, which lags by a second | Failovers of 2 to 3 s, in up to four terms | It follows the candidate's own vote, unless that has stalled |

Each by itself, in the simulator:

| | Before | After |
|---|---|---|
| The latest handoff after the lease, over 25 moments for a drain, at 0.2 s a sync | 0.8 s | 0.5 s |
| The same if the successor fails as the lease ends | 1.8 s | 1.4 s |
| A failover just as syncs begin to take 100, 150 and 200 ms | 0.70, 1.25, 1.63 s | 0.50, 0.73, 0.83 s |
| The same at 300 ms | 2.3 s | **2.8 s** |

I did not time the second change alone. A checkout pays nothing.

## On real processes

Old and new builds ran side by side. These are runs with a late handoff:

| | Old | New |
|---|---|---|
| The first two changes, on the saturated disk | 1 of 13 | 0 of 13 |
| The same, with stretched syncs | 2 of 4 | 2 of 4, which showed the third cause |
| All three, with stretched syncs | 1 of 6 | 0 of 6 |

Those are too few to give a rate. In the last row the latest handoff came 3.2 s after the lease, against 1.4 s.

## Not built

| Option | Why not |
|---|---|
| Keep every transfer clear of handoffs | A quick one costs 30 ms and a grace. One for a slow or starved leader is itself what a handoff needs |
| Also wait while the shard has waiters, whose holder's primary is elsewhere | It does not know when that lease ends, and a hot row always has some |
| More time for a transferee on slow disks | Most that timed out were elected all the same, and one that has died would cost more |

## Open

If syncs began to take 0.3 s, which counts as a stall, a failover still took three to five elections and up to 2.9 s. [A later fix](bugs/votes-thrown-away.md) ended that, and replaced the third change.
