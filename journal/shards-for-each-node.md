# Shards for each node, and who inherits them

## The problem

`init` made 12 shards whatever the cluster's size, so in a larger one most nodes led nothing. And when a zone of twelve machines was cut off, one of the eight that were left led three shards while five led one. About a tenth of the buyers were refused while that lasted.

## How many

Each shard has its own batches, so more of them cost packets and rounds. Fewer divide worse: when one zone of three is lost, half of the survivors double their load with one shard each, and all gain a half with two or four.

| The checkout's p50 / p99, ms | One for each node | Two | Four |
|---|---|---|---|
| 12 real nodes and their clients fill 16 cores, at 18,000 a second. Three runs | 26 / 51, 22 / 44, 35 / 71 | 35 / 68, 35 / 72, 44 / 105 | 45 / 93, 42 / 83, 61 / 129 |
| Packets for each transaction there | 12.4, 13.2, 11.0 | 12.3, 12.5, 11.5 | 13.5, 14.1, 12.0 |
| Six simulated nodes at 42,000 a second. One seed, seconds 10 and 12 | 13 / 24, 12 / 22 | 15 / 27, 15 / 32 | 15 / 29, 14 / 26 |
| The same with a zone lost | 26 / 60, 35 / 91 | 24 / 47, 31 / 63 | 31 / 61, 28 / 53 |
| With a zone lost, at 54,000 | 489 / 892, 496 / 937 | 60 / 101, 91 / 168 | 66 / 122, 103 / 169 |

So one is quickest while all is well, by about 10 ms on cores that are full, and two carries most through a lost zone. Four gains nothing over two. The default is two, since the sale must get through that loss.
It is at least 12, as before: three large machines have several threads each, and scripts that count on today's 12 shards mostly start three nodes.

## Who inherits

A shard's second replica takes over from its first. The old placement spread the shards that two nodes share, and had the followers of one *node* take turns. Nothing looked at a whole zone's shards together.

The test has 66 clusters, of 3 to 183 nodes in 3 to 12 zones, with one, two and four shards for each node. A cluster is uneven if the loss of some zone or node leaves a survivor more than its share, rounded up.

| Placement | Uneven | 183 nodes, where 3 and 6 would be fair |
|---|---|---|
| As it was | 44 | 5 and 10 |
| Each node follows equally many of each other zone's shards | 29 | 4 and 8 |
| Heirs are swapped along chains, from the busiest survivor to one with two fewer | 16 | 4 and 7 |
| Both | None | 3 and 6 |

I also considered closed triples of nodes, which share all their shards. A lost zone then divides exactly, and a node has two peers in place of eight, so its Raft messages share packets.
But a lost zone beside one slow node leaves the third node of that triple all six shards, and nobody can relieve it. I did not build that.

Replicas that the planner moves later are spread by count and zone only. After growing from 12 to 30 nodes, three nodes followed four shards of one zone and none of the other.
An even division still exists there, since every node has equally many replicas. But it needs a few of the survivors' own shards to change leaders too.

## What `status` says

A hint names `split --to N` while a shard is wider than two for each node would be. N halves all such shards, since a split relieves only the one that it halves. Another names `split --tag` for a tag that has 30-90% of a shard's calls, if that shard has half as many again as the others.
Neither is a *problem*. Runbooks and scripts wait for `healthy`, and a cluster of 60 shards on 180 nodes must stay so.
