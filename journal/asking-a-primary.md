# One question to a primary

## The problem

A fleet sent 2.6 packets between shards for each transaction, a fifth of all. Most watched the 3% of checkouts that outlast a lease,
whose rows nobody wanted: such a watch was repeated twice a second, to every replica. 100,000 idle holds across shards cost 1.6 cores once they were a lease old, and 0.36 before.

Three protocols did the asking: watches, readers' pushes, and a poll for the carried values that had been delivered.

## Who knows that a holder lives

| Option | |
|---|---|
| Do not watch live holders, and assume that a coordinator which is heard at all keeps them | Tried before. It broke P4 for a detached hold |
| The primary answers with the time that the lease has left | Right, and needs nothing of coordinators. But each long holder is still asked about once a lease |
| The coordinator names long holders at their other shards | Free where it sends that shard a heartbeat anyway, as in a fleet. But it cannot speak for a hold that is detached, or ended by `max_hold` |

The last two are both used: naming for ordinary transactions, and the answer's time for the rest.

A name must not outlast the lease, or a coordinator that is cut off from the primary alone would keep the row. Heartbeats could already say "no later than this" for a gateway's
applications, so a name is capped at the primary's last confirmed renewal, and needed no new field. That time is on the coordinator's clock, which may be slow, so a renewal older than two and a half intervals is not used.

A detached hold is asked about once, and the answer stands. The question may overtake the detach and hear of the old lease, so the shard logs the `ttl` with the prepare, and never waits longer than that.
Nobody would miss the lost answer to an abort, so a hold is asked about again every 10 s, or about every second once somebody has wanted its rows.

## One rule for every word that a guest lives

How long a name or an answer is believed was decided in two places, and only the answer's knew about holds. So a name that arrived just after a detach put the question off for a lease.
`Guest::lives` is now the only way to put a question off, and `Guest::trust_ms` its only bound. The guest keeps its `ttl`, so a name still costs one lookup.

Having the coordinator stop naming before it prepares would not do, since a heartbeat on its own lane can be overtaken by any amount.

## One timer

Each guest has its next time in one heap, which replaces a queue of suspects, a sweep, and three periodic walks. Naming only changes a number in a hash table: the timer finds that out when it fires, and moves on.
A new leader asks about each guest that it inherits, unless a heartbeat names it first, so the log need not say which may end early.

Deliveries are asked about in the same message, and from the same heap. A commit that carries values sets the timer for their shard, at most 5 s ahead, and one question covers all such commits.
Each value is thus asked about once, unless an answer is lost, and a primary that carries nothing has no timer. Asking all shards at once would drop 25,000 values in one step on a busy machine, so they take turns.

Under steady load that sends as many questions as the poll did. A watermark through the meta group would send none, but one long vote anywhere would keep every value in memory. The other shard could report
deliveries unasked, which halves the messages. But a report is lost with its leader, so the question would have to stay beside it.

The shard's part is 24 lines shorter, and the coordinator's 64 longer.

## Measured

Builds without LTO against the release of 0.2.0, on a machine at a load of 30 to 80, so only the counts mean much.

The packets are TCP segments between nodes that share no group, from `ss -ti` over 15 s. The cluster has 6 shards, each replica on a node of its own, and runs `bench sale-night` at 1,271 a second with 25 hot buyers.
That gives each pair of shards the 42 transactions a second that it has among 60 shards at 150,000.

| | Before | After |
|---|---|---|
| Packets between shards for each transaction, three runs each | 0.90, 0.89, 0.91 | 0.06, 0.07, 0.10 |
| Reactors' cores for 100,000 idle holds across shards, older than a lease | 1.63 | 0.33 |
| The same, within their first lease | 0.36 | 0.28 |

The old build sends a third as many here as in the fleet, so the fleet's figure is still to be taken. Of 357 messages between shards in one run, 180 were about deliveries, 140 were probes for deadlocks, and 37 were about verdicts.

With 12 shards at 5,593 a second the machine was overloaded, and had a p50 of 236 ms. Rows were then really wanted: 0.8 packets, with two probes for each other message.

### The failures of scale

A release build on a quiet machine of 32 cores, with 3 nodes and 60 shards, at the default sizes. No lease was lost and no violation found.

| | Bystanders' p99, against their usual one | |
|---|---|---|
| `scripts/heartbeats 0-25 26-31`, one round | 0.96 | 150,000 open transactions of 400 coordinators, and 23,600 heartbeats a second. Bystanders' rate was 1.03 of the usual |
| `bench storm`, three runs | 1.20, 0.93, 1.11 | The last of 20,000 locks came free 5.04 to 5.05 s after the cut, on a lease of 5 s |

The first also reported −0.17 cores for its heartbeats, and no memory for an open transaction. Both are differences between phases, and neither can be true, so they are not used.

A storm of 5,000 holders and 5,000 waiters took 26,200 messages with questions, and one of a single holder 4,600. Why so many has not been looked into.
