# Shards for each node, and who inherits them

## The problem

`init` made 12 shards whatever the cluster's size, so in a larger one most nodes led nothing. And when a zone of twelve machines was cut off, one of the eight that were left led three shards while five led one. About a tenth of the buyers were refused while that lasted.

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
