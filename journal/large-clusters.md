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

## A thousand nodes again, with the ranking and format 8

| Where | Scene | Result |
|---|---|---|
| Simulator, 1,000 nodes and 999 shards | Bytes to the median node in 3 s at rest; in 9 s of a repair | 34,906 and 105,200, against 32,881 and 104,572 at 20 nodes. Both have doubled since the table above, at any size |
| Simulator, 950 nodes and 1,900 shards | A zone is lost: 635 elections. Every node restarts | All lead after 318 ms, and after 311 ms. The same at 72 nodes |
| The same, profiled | What grows | The census, about a tenth of an idle node's time. Over half of that was finding a node in the map, which now looks at the node's own place first |
| 950 processes with TLS, on about 7 cores of a busy machine | `init` | **Never served.** An idle node with two shards needs 4% of a core, so this says nothing about separate machines |
| 180 processes with TLS, starved | A zone is killed and rebuilt | The longest commit took 7.8 s. At 120 processes 1.7 s. Not traced |
| 120 processes, starved | Every node restarts | **Healthy only after 61 s.** At 180, after 10 s |
| 1,005 nodes on separate machines | `status` | 21 s of processor time. It looked for every group's leader among all nodes, once for each node. A survey now finds each once |

Two of the simulator's tests failed at 1,000 nodes through their own setup. Founding the nodes one by one takes seconds there, so some groups were still returning to their first replica, and some nodes had not tried their combiner for 10 s.

**A crowd's handshakes never ended.** In the 61 s the meta group's nodes were not held up, yet others took up to 80 s to reach them. A handshake needs two turns in a node's line of strangers. Once those took longer than
the diallers' patience, each gave up and dialled again, so the line never shrank and all its work was wasted. More patience in a larger cluster had only moved that point, and a group's own replicas have 1 s at any size.
The latest stranger now goes first. With 300 diallers that wait 1 s, at a node that runs 5% of the time, two runs of each:

| | Got through | Dials |
|---|---|---|
| In turns | 0 and 0, in 15 s | 4,323, 4,294 |
| The latest first | All, in 11.7 and 10.5 s | 2,209, 1,944 |

A node still shakes hands with callers that have hung up, when it has nothing newer to do.

**Threads.** A store's pools begin with one thread and keep one spare, so a node has 21 where it had about 41. I expected 13. It also has one for each node that it shares a group with, which is 12 with two shards a node.

## What still grows

The three nodes with a meta replica hear a greeting from every node each second, and the leader a report from every shard each 2.5 s.
Each node sends a silent fellow the whole map every second. A client keeps two connections to each leader.
