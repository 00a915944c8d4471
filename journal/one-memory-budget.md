# One budget for a node's log and unflushed writes

A replica could hold 256 MiB of log and 128 MiB of sealed memtables, so [a slow disk filled a node's memory](bugs/memory-is-bounded-for-each-replica.md). The budget is in `node/src/budget.rs`.
The options below were weighed by reasoning, and only the chosen one was built.

## Where it comes from

The manual gave half of `--memory-mib` to caches, a quarter to memtables that take writes, a quarter to those being flushed, and nothing to the log. A new term would have let the sum outgrow the advised container.
So each store has one memtable's worth for all its unflushed writes, and only its *overflow* counts. That frees the last quarter for the budget.

| Measure | Why not |
|---|---|
| All sealed memtables | Ordinary flushes that coincide would use up the budget, and work would be refused on a healthy disk |
| Those behind the running flush, as `backlog` has it | Leaves two memtables for each store outside the budget |
| Overflow | Chosen. A flush is eight times as fast as filling, so on a healthy disk it is small. A store that has any has a flush under way |

## Why it cannot deadlock

With one account, every node's leaders could fill it with entries that wait for followers, which have no room on their own nodes. Letting each follower always take one message would end that, but the bound would then grow with the shards.
So followers have their own account, and all of that is freed by the local disk:

- Overflow goes with its flush. A store with none always applies.
- Committed entries go as they are applied.
- Others go once they are durable, if their replica holds more than its share. They are read back when they commit.

The flush of a split's parent waits for its child. So stores may take only half of the followers' room, and replicas above their share only seven eighths. The rest always serves the others.
That also keeps a large commit's flush from stopping appends, for which commits and handoffs wait.

The first build let all of the followers' overflow count against their entries. Two deposed leaders with stalled flushes then took none, and the third replica could not serve: `a_leader_whose_store_shows_its_writes_but_cannot_flush_them_gives_way` failed. Overflow beyond that half now comes out of the leaders' room.

## What stays for each replica

New work is still refused at 32 MiB of a shard's own backlog, and a store stops at 128 MiB. Those bound a queue's delay and the debt of compaction, which should not grow with the node's memory.

## Cost

A follower absorbs a shorter stall of its disk: 96 MiB for the node by default, where each replica had 384. Past that it catches up from its leader's disk. With over 32 replicas, by default, each caches under 1 MiB of applied log.
Counters that reactors share are written only when a replica's holding changes by a 256th of its share, which is never on a healthy node between flushes.

## Not counted

A leader's own copy of the writes that it has yet to apply, the stores that a mend builds (32 MiB each), and the least memtable of 256 KiB, which passes its quarter beyond one replica for each MiB of the flag.
