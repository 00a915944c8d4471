# One inbound queue

## The problem

Up to four schedulers in three crates held a call before its shard saw it: the sockets' classes, the calls mailed between reactors, the store's read-ahead, and three lines at each leader.
Each had its own order, and their waits were joined by hand through an atomic, a flag and two hooks. The simulator ran only the last. I/O threads would have added a fifth.

## The design

`node/src/inbound` has four ranks, turns by connection within each, the calls that are parked for the disk, and the one wait. Sockets only stamp a call. The store is asked whether a call wants reading, and no longer depends on the node.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who ends a round? The node has no clock | The driver calls `serve` while it has time. `poll` always serves a little of each rank, so a driver that never does still makes progress | A fixed count alone, as the leaders' lines had. A round's fixed cost then lowers capacity just when there is a backlog |
| Does every call pass through it? | No. For 2 ms of a round, and while nothing of its rank or better waits, a call is served as it comes | Always queueing costs a lookup and a copy for each call of a quiet node |
| When are rows read ahead? | When the call's turn comes, with at most 256 in the store. So a slow disk shows as a wait in line, and nothing is read for what is refused | On arrival, as before, which needs a second line with refusals of its own |
| What bounds calls that cannot be refused? | A connection with 1 MiB of them is not read from | One limit for all, with which an import stops every client |
| What does a close do? | Serves that connection's commits and rollbacks first, and drops its new work | Dropping all would lose what a client sent just before it left |

These were reasoned, and not measured against each other.

## What I got wrong

**A first lock on another shard than the primary.** The old lines let it pass, since its rollback would otherwise overtake it, and I kept that. But it had been the sockets' own backlog that held such locks back.
Once everything was read at once, they filled the rank of the commits: under `scripts/overload` that line had up to 20 MB and waited for 1 s, and checkouts that were admitted had a p99 of 1.4-2.2 s.
They are newcomers now, and a rollback or a release of the same transaction joins the line behind them. That p99 fell to 0.2-1.1 s.

**Giving the simulated nodes all their input at once.** With work that costs 90 times the real, rounds grew until leaders were deposed. A simulated round now reads about 2,000 real calls, as a socket's turn bounds a real one.

## What it costs

`bench checkout --clients 512` on 16 cores, in turn with the commit before: 44,427, 42,119 and 39,226 a second, against 42,469, 41,898 and 40,756. That is no change.

The code has not shrunk. About 900 lines with their tests went, and about as many came.

## Tests

`backlog/turns.rs`, the story `rows_on_the_disk_change_no_order`, and the seeds, which draw how many calls a round serves as they come, and park calls for a simulated disk.
`chaos` has no fault of its own for the queue. Its pauses and elections fill the lines, and a node that it restarts parks calls until its rows are known to be in memory.
