# Followers still take a share of the calls

## The problem

A busy leader sends some coordinators to its followers, which pass their calls on in batches. That was built while one thread had all of a leader's packets. It has health rules of its own, and it is off wherever every machine leads.
With I/O threads and two shards for each node it might have gone.

## The deletion

`patches/no-buckets.patch` removes 372 lines net: the shares, the relay's batches, and the wait for relayed calls before a node stops. A client that is cut from its leader still calls through a follower.

| Twelve machines and four shards, at 35,000 a second. One run each, in turn, on hosts that took much of their time | Refused |
|---|---|
| 0.4.1 | 22,811 |
| I/O threads, with buckets | 17,043 |
| I/O threads, without | 46,506 |

The leaders' machines then had 140,000-190,000 segments a second. I/O threads lift the limit of a thread, and not that of a machine's packets.

The simulator agrees. Where a leader's machine carries 6,000 packets a second, its slowest transaction took 500 ms without buckets, and under 100 ms with them. Five tests of crowds failed, and the patch gives their leaders 17-83% more packets. That is a loss, and no equal replacement.

## The choice

They stay, since a cluster with one replica on each machine must be no worse than before. They can go once no such cluster matters, or where a machine's packets are no limit.
