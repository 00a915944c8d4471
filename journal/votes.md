# A lock as a vote

## The problem

A commit took two durable rounds, even when the transaction had long held every row that it wrote. A prewrite on a locked row adds only
the value and a floor for the commit timestamp. The grant can give the floor, and the primary can keep the value.

## Round trips

Counted in the simulator, with the same delay on every link and a node for each replica. `stories/costs/round_trips.story` keeps them.

| | Round trips | The coordinator's messages |
|---|---|---|
| A lock on three shards | 2 | 6 |
| A commit whose keys are all locked, on three shards | 2 | 4 |
| One key unlocked on a third shard, with votes | 4 | 6 |
| The same, with the prewrite answered to the primary | 3.5 | 5 |
| A read at a known timestamp | 1 | 2 |
| The same, when it meets a vote | 3 | 3 |

## Throughput

Three nodes and 12 shards on a quiet 32-core machine, on its disk. Commits a second, in three alternating runs of only 2 s each. The middle column is today's
build with votes and answers to the primary switched off.

| | 46b102b | Without | With |
|---|---|---|---|
| `payment --lock-receipt` | 14,278-15,063 | 16,018-16,919 | 25,442-30,423 |
| Its p99, ms | 423-585 | 353-461 | 269-319 |
| `payment` | 13,606-15,226 | 16,557-18,116 | 18,485-20,819 |
| `hot-row --clients 64` | 1,669-1,806 | | 1,303-1,485 |
| The same with `--private-key` | 871-894 | | 981-1,070 |

`payment` is bound by how long its hottest account is held, which is why one round less nearly doubles it. A private key now leaves the hot row 0.71-0.82 of its rate,
up from 0.48-0.53, short of the aim of 0.9. Its lock needs a sync on another shard, and on one machine that is the disk that the hot row waits for.

**The hot row alone is slower than in 46b102b**, which flatters that ratio. It is on one shard, so votes have no part in it, and sharing entries, below, makes no
difference. A handoff is a chain of about seven thread wake-ups, and nodes no longer spin. That is the suspect, and it was not confirmed.

## What readers pay

`payment --lock-receipt --clients 8 --readers 72`, in which 97% of the operations are reads of one account. The same machine and runs.

| | Reads a second | Read p50, ms | Read p99, ms | Commits a second |
|---|---|---|---|---|
| 100,000 accounts, without votes | 114,000-119,000 | 0.59-0.62 | 0.98-1.08 | 2,596-2,795 |
| With | 103,000-122,000 | 0.58-0.67 | 0.96-1.31 | 3,585-4,052 |
| 100 accounts, without votes | 107,000-113,000 | 0.54-0.59 | 2.73-2.81 | 1,675-1,805 |
| With | 104,000-114,000 | 0.56-0.62 | 1.63-1.73 | 2,865-2,933 |

I expected the tail to grow where many reads meet a lock. It shrank: a question to the primary is quicker than waiting out a prewrite's second round. These holders are
short. Behind one that waits for a payment, a read that used to pass freely takes two more round trips until the vote is demoted.

## Choices

**Where the primary keeps the values.** With the verdict in the state store, they would have been flushed and merged for the whole history
window, for a reader that almost never comes. They stay in replicated memory instead. A watermark cannot drop them: one holder that lives
for an hour would keep an hour of values. So twice a second a primary sends each shard the transactions whose values it keeps, and the shard names
those that it has resolved. That is four messages a second for each pair of shards, at any load.

**Whether to carry when a prewrite is needed anyway**, as in a checkout whose order is not locked. Both were built. On the sale night's mix,
carrying the 500-byte account logs it twice: 4,302 bytes of entries for each transaction on three replicas, against 3,362 when it is
prewritten, and 3,516 in 46b102b. It saves a prewrite, its answer and a sync on the account's shard, and the commit waits for one shard instead of
the slower of two. Between machines a checkout's time is its packets, so it carries. That was not measured between machines. The other
form is four lines in `Prewrites::new`.

**When to demote.** Demoting at the first reader makes a short transaction on a row that is read often take three rounds instead of one,
while it holds that row. Never demoting makes each reader of a long hold pay two more round trips. So a vote is demoted when it is asked
about again, and is 100 ms old. A demotion is for the whole transaction, which then prewrites everything: that is one round however many shards it has.

**A reader asks at once.** Behind an intent it waits 10 ms first, since the verdict is about to come. A vote's may be a payment away.

**Entries that nobody waits for.** A hot row's cycle can hold two syncs: the commit's, and one for the record of the
client that has just joined the queue again. Such effects now wait for the next entry that is wanted, or the next tick. So does another
primary's verdict. Readers need not wait for that entry, because the vote and the verdict are both durable. I expected half as many commits again on a hot
row, and measured no gain: 1,303-1,485 a second, against 1,331-1,441 without. It stays for the entries that it saves, which a unit test counts.

**Prewrites answered to the primary** are sent as calls that want no reply, so the hop that is saved is also a packet. Any trouble falls back
on the old way, which costs a refused prewrite one more round, and a lost one 150 ms. Its gain in time was measured only together with votes.
Not built: followers that answer the coordinator.

## What went wrong

- **`leasehold abort` would have lost committed values.** It passes whatever verdict it hears to every shard. If the holder had just committed, its
  votes would have been cleared with no value. No test saw it: the compiler did, when `Resolve` gained a field. A verdict now says whether it
  comes with the values, and one that does not only starts a watch.
- **A deposed leader can hear a commit whose values are gone**, because its successor has applied them. Under its read ceiling it would have shown the
  old row. It now holds its reads until it has proved that it leads. The first three stories for this passed with the bug planted: the leader
  renewed its ceiling twice on waking, which held the read back by chance.
- The story for a key that was given back also passed with its bug planted, because the shard had no other vote of that transaction.

A prewrite keeps its vote's lower floor for readers, but no bug can be planted there. This coordinator prewrites a carried key only after the primary has
refused the votes for good, so only a unit test sends that order.
