# Breaking deadlocks as they form

## The problem

Each shard sent the meta group all its waits older than 100 ms, every 100 ms, and a wait counted once two reports in a
row had it. So a cycle took about 300 ms to break, even on one shard, and every client queued behind it. The reports
listed each waiter that held a lock, so they grew with a hot row's queue.

## Where to look for the cycle

The hard part is that a row's shard knows who holds the row, but not where that holder waits. These were weighed on paper,
and only the last was built.

| Design | Why not, or why |
|---|---|
| Report each wait to the meta group at once | Each handoff changes the edge of every waiter in the queue. With rows as nodes of the graph that goes away, but making up for a lost report still means sending all of them again. |
| Report only contended holders, and let the meta group ask for their waits | The meta group must tell every shard with waiters about every contended row, at the rate of handoffs. |
| Chase edges backwards, through the shards at which a waiter holds locks | When a hot row's holder waits, the probe fans out to its whole queue. |
| Ask the holder's coordinator where it waits | A new leader does not know the holder's connection, so it needs a second mechanism after an election. |
| Chase edges forwards, with the primary as the place that knows where a transaction waits | A wait costs two messages and a probe when it begins. A handoff costs none. The meta group has no part. |

Two waits can close a cycle at the same moment, each probe arriving before the other wait is known. So a probe sets out only
once the waiter's primary has noted its wait. A search that stays on the shard runs first, without that round trip.

Lost messages are the remaining way for traffic to grow. Acknowledgements would need a retry for each waiter. Instead a shard
repeats, every 100 ms, the stalest wait behind each holder, and 64 at most. A unit test counts the same number of probes over 2 s
for 3 waiters as for 3,000. The price: if a message about one of N waiters for a row is lost, and not by an election, a cycle
through it can last N tenths of a second.

## Which request fails

Eight clients lock A and then B, and one locks B and then A. It stands at the back of A's line, and A's holder waits for B.

- Failing the reversed one costs a single deadlock. But tried again it goes to the back of the line and meets the next
  holder in the same way, so it never commits. Failing the youngest does just that, since a retry is always the youngest.
- Failing the holder of A, and moving the reversed one to the front, costs a single deadlock and starves nobody. But waiters
  are served in order, and that is a promise.
- So the one that had the fewest ahead of it when it joined its line fails. Each of the six that are ahead of the reversed one then
  gets A, closes the cycle and fails in turn. A cycle must therefore cost well under one transaction's time.

The count at joining never changes, so two probes that go round one cycle pick the same request. One ahead counts as none,
which leaves the youngest as the victim where there is no line to speak of.

## Measured

`leasehold bench handoff --nodes 3 --shards 12 --secs 24 --case deadlock,reverse-order`, release builds, on two 8-core EPYC VMs whose
hosts were busy: the rate without reversals drifted between 170 and 620 a second. Three runs on each VM, the builds taking turns.
Each cell has the median and the range of six runs. A cycle's time is the slowest of a run's twelve.

| Build | One shard, ms | Across shards, ms | Rate with 1% reversed, one shard | Across shards |
|---|---|---|---|---|
| Reports to the meta group (97b9c03) | 316 (310–323) | 328 (319–334) | 0.16 (0.09–0.18) | 0.22 (0.11–0.32) |
| Edge chasing | 1.9 (0.8–5.4) | 2.4 (1.3–6.1) | 0.91 (0.74–0.99) | 0.93 (0.78–1.06) |
| And the victim is told without a ReadIndex round | 1.0 (0.5–3.2) | 2.3 (1.1–5.6) | 0.95 (0.80–1.04) | 0.94 (0.85–0.99) |

The first build is older than the others in more than its detector, but the ratios are of each build to itself. Four of the last row's
twelve ratios were under 0.9, all on the VM that lost more time to its host. The ratios' noise is larger than the last step's gain, which is clear only in
the time on one shard. What is left is the seven failed calls for each reversal.

## Cycles that were missed

A call that held keys on a higher shard than the one it waited at was left out of every search, since it gives those keys back by
itself. But with three shards it also holds keys on a lower one, and keeps them. The mistake was to judge the waiter instead of the
edge. A search now carries the shard on which it met the next transaction, and stops only if that lock is one that will be given back.
That also removed a kind of request: the coordinator no longer asks again when what it holds changes.

Reading the detector for other ways to miss a cycle gave three more. Each has a unit test.

| Gap | Now |
|---|---|
| A call of over 1,000 keys takes them in several requests. It can hold `a` and wait for `z`, while `z` is kept for an earlier call that needs `a`. Neither holds anything older, so the search found no victim and did nothing. | The waiter for whom the key is kept goes to the back of the line. Nobody fails. |
| A search followed 256 of a counter's sharers. | A search always looks for its own origin among them, and one that starts at such a counter follows all. Following all in every search would cost each taker behind the locker a message for each sharer. |
| A search ended after 1,000 hops. | It ends after 100,000. |

The simulator's first check drew an edge from a call to the holder of any of its keys. That was dropped on paper: a call that waits at a low
shard has not yet asked the high one, so such a cycle is real but cannot be seen until the call gets there. The check instead
closes the set of all who asked for the same rows, and wants one of them not to be waiting.

## A ring of 1,100

A ring of 1,100 transactions on 12 shards took 5.7 s to clear. Each waiter's search went all the way round, which is 1.2 million hops.
Now every search may go 32 hops between shards, half of them 64, a quarter 128, and so on. About 20 go round, whatever the ring's length.

| From the first wait until all have ended, in turn on a busy machine | ms |
|---|---|
| Every search goes round | 2,723, 3,173, 2,294 |
| Ranges | 2,275, 1,749, 1,757 |

I had expected more. That time also includes 1,099 handoffs in a row, each a durable entry, and I did not time the detection apart.
The price is that the wait which closes a cycle of over 32 may not find it, and then the next repeats do, within half a second.
Dropping a search when it meets a waiter of higher rank would also save the messages, but would make even a cycle of two wait for a repeat.
