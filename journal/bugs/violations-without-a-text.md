# Two audits whose violations had no text

Both nights were overloaded while nodes restarted. **23 more such runs had no wrong row, lost order or zombie,** and gave a harmless cause for each report. The count of the second is not fully explained.

## What the sale night counts

| Violation | Counts as |
|---|---|
| Leases that live coordinators lost, without `--outside-faults` | One for all |
| Locks that are listed 7 s after the last transaction | One for all. e10d2482 counted up to five for each shard, before the rows |
| Zombies' commits, and late handoffs without `--outside-faults` | One for all, and one each. Both need cuts, which neither night had |
| A torn seat map, a sold seat that is granted, a missing account, an invalid call, a lost hold | One each |
| A receipt that is missing, wrong or never committed; a page of balances or seats that is off | One each. A whole order that is lost gives at least three |

## The runs

Each had TLS, and its nodes and coordinators on three busy cores. A delay line in a network namespace held up half of the coordinators' packets in the last two rows.
Eight of those runs had a history of 20 s, so that requests outlived their verdicts. With e10d2482 all had three shards, so that locks could not hide another violation. 8f70c728 is 0.5.0's code.

| Fault | Builds | Runs | Violations |
|---|---|---|---|
| Overload, and SIGTERM for each node in turn | 4b92809c, 4c76cb8f, 8f70c728 | 5 | One, on 4b92809c: 117 leases lost |
| Overload on 90 shards, and every node killed | Those and e10d2482 | 4 | None |
| Single connections stall for up to 55 s, and every node is killed | e10d2482, 8f70c728 | 3 | None |
| The delay grows towards 20 to 45 s. In eight runs every node is killed | All four | 11 | Leftover locks in seven runs, and nothing else |

They audited 6.4 million rows, and settled 24,238 commits whose outcome was unknown.

## One violation beside 449,957 refusals

It was most likely lost leases. That night had no `--outside-faults`, and its script showed only the first two characters of the text. The one repeat with a violation refused 599,819, and committed almost nothing.
I did not measure whether its coordinators still made the round trips that P5 assumes. A single torn seat map or wrong balance would also count as one, and no run had any.

## 247 on [a thousand nodes](../a-thousand-machines.md)

**The locks that were shown most likely came from requests that were still on their way.** The night's logs and samples show this much:

- The 20 locks belonged to nine coordinators on four machines. As they were listed, just four machines had a bare round trip of over 10 s, from 28 to 48 s. The median node's delay was 14 ms.
- The night's last lease expired about 23 s before the audit began. Two of the holders had expired 35 and 56 s before the listing.
- One shard had four locks from four transactions of one coordinator, as when a connection delivers its backlog.

In the repeats `leasehold locks` ran twice a second from the start of the audit. It saw 22,516 locks in eight runs, and 20,527 of them were taken only then, up to 61 s after the coordinators had finished.
None had a lease at its primary, so no heartbeat kept it, and none was listed for longer than 4.3 s. P4 counts such a lock from its arrival, so it held.
The audit asks for a moment without any lock, which is more than P4 promises. It does so in 0.5.0 too.

## What is not explained

Shards are listed in order, and the twentieth lock was on shard 156 of 1,002. That suggests about 115 locks, where 247 would have put 43 on those shards. Locks come in bunches, but by a rough estimate chance explains that only once in a hundred.
So the other 227 cannot all be shown to be locks, and the rows are gone. No node logged an error or damage, and no sampled node committed in the minute before the opening balances were read.
The later night on 1,005 nodes passed its audit.

## Nine more nights, on 0.5.0

Each offered 20,000 transactions a second for 40 s, to nodes and eight coordinators that shared four busy cores and carried about a quarter of that at best. The rows would have been kept after any violation.
In all but the first, a proxy held up the requests of three connections in ten, by a delay that grew to between 15 and 32 s, and every node was killed and started 2 s later. They had no TLS.

| Nodes | Shards | History | Nights | Violations |
|---|---|---|---|---|
| 3 | 24 | 10 minutes | 4 | None |
| 4 | 60 | 20 s | 3 | None |
| 3 | 3 | 10 minutes | 2 | None |

They audited 2.4 million rows, and settled 47,402 commits whose outcome was unknown. Four nights lost leases, which `--outside-faults` allows, and the delays were longer than a lease.
No night left a lock either, so these neither explain the 227 nor point to a wrong row. Only another night on a thousand nodes can settle it.
