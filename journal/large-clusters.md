# Taking out what grew with the cluster

## The problem

With 400 nodes and 400 shards on one machine and almost no load, commits stalled once a second, and every node had over 800 sockets.

## On real processes

`scripts/many-nodes --secs 8` on a 32-core machine, with data in memory. One client commits about 80 times a second.

| Build | Nodes | Runs | p99, ms | Longest, ms | Median node, % of a core | Meta leader | Median sockets |
|---|---|---|---|---|---|---|---|
| 46b102b | 400 | 3 | 90-108 | 109-145 | 1.0-1.2 | 12-15 | 837-850 |
| With the new planner (4ad0eff) | 400 | 3 | 8.7-12.3 | 20-50 | 1.2-1.3 | 6.7 | 836-844 |
| With all below (6d2b007) | 400 | 1 | 3.7 | 4 | 1.2 | 8.1 | 64 |
| The same | 100 | 1 | 3.1 | 5 | 1.1 | 3.2 | 41 |

The builds also have the other work of their day. No run had an election at rest. The first try at 1,000 nodes with 999 shards never finished, and 1,500 did
not start: a node has about 32 threads, and the machine allows 32,768 in all.

An ordinary node's processor time had not grown noticeably even before. It is its ticks and Raft heartbeats, and that is why 400 idle nodes take five cores.

## In the simulator

`NODES=1000 cargo test -p leasehold-sim --test raft_nodes scale`, with a shard for each node, before (d1b227d) and after (6d2b007).

| | 20 nodes, before | 1,000, before | 20, after | 1,000, after |
|---|---|---|---|---|
| Bytes that the median node is sent in 3 s at rest | 17,319 | 32,576 | 17,436 | 18,238 |
| In the 9 s after a node dies, with its repair | 61,219 | 146,655 | 54,011 | 55,079 |
| Requests to the oracle in 200 ms, while every node asks all the time | | 100,000 | | 6,700 |

At 64 nodes the oracle has 6,400 either way. The test also passes with 1,500 nodes and 1,024 shards, which is all that the limit of 1,500 rests on.

## The choices

**Planning.** A pass compared each group with every node, and found each node by walking the map. Moving it to a thread would have hidden that, and
given the simulator a thread to model. The best place for a replica is always among the four least loaded nodes of the four best zones, so a pass now looks
at 16. It also runs only when the map or a node's health has changed.

**Who leads what.** The meta leader sent every node the whole list each second. Dropping the list altogether would send most first messages between
two shards to three replicas. It now sends only the shards that are not led by their first replica, which is usually none.

A new leader's broadcast also made other shards repeat their watches at once, and the handoff's 2 s count on that. So it still tells the nodes that have lately
sent it work, every message between shards names its sender's leader, and a watch that is due goes to all replicas from the first.

**The oracle.** A second level costs a round trip on the first lock. A fixed tree would charge that to the 60-shard cluster that is the
main use. So the first 64 leading nodes always ask directly, and combine for any others: at 100 nodes a third pay, and at 64 none.

**Map deltas** carry a checksum of their result, since after `accept-risk` two maps can share an epoch. Each node still writes the whole map to its WAL at a change.

**A silent shard** stopped all collection, because nobody knew what it needed. It can need only verdicts, and deletions for its own transactions' conflicts.
Those still pile up while it is away, and so does the change log. Replaced versions, which are most of the bytes, do not.

## What still grows

The three nodes with a meta replica hear a greeting from every node each second, and the leader a report from every shard each 2.5 s.
