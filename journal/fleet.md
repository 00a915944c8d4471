# Sixty shards on separate machines

All on 4-core AMD EPYC virtual machines with 16 GiB and an 8 GiB data disk. Their network is a tunnel that runs on the machines'
own cores. Idle, a TCP round trip took 1.5 to 3.2 ms, and a sync after an overwrite 0.3 ms. Machines and runs vary a good deal,
and every figure here is one run. The runs at 20 and 60 shards, and the scaling table, are of `d736ef3`.

## What limits it

At 6 shards and 15,000 a second the checkout's median was 55 ms, where three durable rounds should have cost 13. A seat map, which
is four round trips and no disk, took 21 ms. So I measured the bare network beside the load:

| Load on each shard | Shards | Round trip between machines, p50 / p99 |
|---|---|---|
| None | 6 | 1.5-3.2 / 2.4-6.7 ms |
| 2,500 a second | 6 | 3.5-4.1 / 10-11 ms |
| 2,000 a second | 60 | 5-12 / 22-26 ms |

The tunnel's processes took 1.3 to 1.5 of a storage machine's 4 cores, and the three nodes about 1.2. A checkout was seven round
trips, so its time is the network's, and the network's time follows the number of packets. With 60 shards and 400 coordinators
nothing shares a packet. One storage machine at 2,000 a second:

| Packets a second | Data out | Data in | Bare acknowledgements, both ways |
|---|---|---|---|
| Coordinators' requests and answers | 7,900 | 11,800 | 7,600 |
| Raft | 1,900 | 1,900 | 1,400 |
| Quiet connections: heartbeats, probes, greetings, watches | 2,400 | 2,400 | 4,400 |

My first guess was the oracle. It was not: the meta leader's process used a third of a core for 12,000 requests a second, since
each node combines its questions. My second was a chatty protocol, because the kernel counted 21 segments for each transaction. Half
of those were the tunnel's own.

## What was tried

1. **One round trip fewer.** The first grant is logged while its timestamp is fetched ([timestamps.md](timestamps.md)), and a
   timestamp takes one round trip from any node ([oracle-round-trips.md](oracle-round-trips.md)). The runs before and after were on
   different machines, so there is no clean figure for either.
2. **Fewer, fuller log entries.** A leader with a batch on its way waits before it sends the next. 6 shards, 12,000 a second, in
   this order:

   | Wait | p50 | p99 |
   |---|---|---|
   | None, right after loading | 34.5 | 238 |
   | 1 ms | 23.8 | 54.6 |
   | None | 29.5 | 104 |
   | 2 ms | 29.1 | 74.9 |

   An earlier series at 15,000 gave medians of 64, 52 and 49 ms for none, 1 and 2 ms. The wait is now a quarter of the measured round,
   at most 1.2 ms, and nothing where rounds take under 2 ms, because on one machine it would lengthen the hold on a hot row.
3. **Leaders spread over machines.** The first placement evened out leaders over nodes, and put three on some machines.

Not tried: sending a coordinator's requests through one node of its own, so that they share packets at the price of a hop; and
dropping the quiet connections' traffic, which is a fifth of all packets.

## Scaling

The table is in [the performance page](../docs/performance.md#separate-machines). Commits at 2,500 arrivals for each shard scale at
95% from 6 to 60 shards. Capacity within 50 ms does not scale at all: it lies between 10,000 and 20,000 at 20 shards, and between
15,000 and 60,000 at 60, and the 6-shard runs on that day's machines, where one shard also carries the whole hot sale, missed 50 ms
at 6,000. The larger the cluster, the fewer messages share a packet, and the likelier a checkout is to meet the slowest machine.

Only 92 of the 103 machines asked for could be had, so 400 coordinators ran on 29 machines and not 40.

## Power loss

6 shards on 6 machines and the meta group on a seventh, under a sale night of 4,000 a second and three recording clients, with a
30 s history window. Power was cut, and the marks on tmpfs were removed as a reboot would: on one machine, on two that share shards,
and on all seven. Then a disk at 30 operations a second, 5% packet loss, and wall clocks moved by an hour and a day.

The record of 53,265 transactions had no violation, and all 68,420 acknowledged writes were read back. The sale night's audit passed.
It lost 3,705 leases, as it must when all replicas restart. That record had no dead coordinator, so it judged neither P4 nor P6.

## A thousand machines, on paper

Take 1,000 storage machines, 1,000 shards, 3,000 node processes and 6,700 coordinators, at the same load for each.

| Grows with | At 60 | At 1,000 |
|---|---|---|
| Greetings: each node to each other, every second | 180 a second for each node | 3,000, each on a connection of its own |
| Connections from coordinators, for each leader | 800 | 13,400, past the 10,000 that a node accepts |
| Heartbeats for each shard | 400 a second | About 2,000: nearly one for each open transaction, as a coordinator has less than one on a shard |
| Oracle requests | 12,000 a second, a third of a core | 200,000, or five cores on one loop |

The oracle's single loop gives way first, at about 180 shards. The map takes no more than 1,000 nodes, or 333 such shards, and the
connections run out at about 750. Combining timestamps in two levels, and greeting only the nodes that share a group, are the next steps.
