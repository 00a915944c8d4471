# Changes of leader under load

## The problem

At 5,000 transactions a second and 400 coordinators, a successor led within 50 ms of its predecessor's resigning, and then took seconds to catch up. A planned restart should delay nobody by over 250 ms, and a lost zone by 1.5 s.

I ran `scripts/failover --tls --down 8 isolate restart`, with one core for each node, and laid a profile of every core beside the nodes' logs.

| Part | Took | Change |
|---|---|---|
| Detection | 0.3 s | None. Coordinators dial the followers meanwhile |
| The election and the new leader's state | 20-50 ms | A transfer no longer tells every client that nobody leads. It takes 10-30 ms |
| TLS handshakes | About 2 ms of the successor's core each, and each coordinator makes two | See below |
| Finding the leader | One notice | Those who had used a follower went to the leader instead. They now stay if that follower was there for the election |
| Moving to a follower, as the new leader asks | 2 s | The search had spent the coordinator's budget. Each leader now starts a new one, and its first move is free |

The last two also ended a known issue: behind a congested leader, 91 of 357 commits through a follower took over 2 s, and now none does.

## Handshakes

| Option | Verdict |
|---|---|
| Keep connections to all replicas | Not built. With 60 shards a client would have 360 sockets, and they would still have to be made again after each restart. |
| Resume sessions | Not built. Those would not check a certificate again, and a first connection has none. |
| The leader names its successor, and serves on while coordinators connect | Built, with 1.5 ms for each. It does nothing for a failover. |
| Cheaper curves | Built. |

I had taken a handshake for a few hundred microseconds. But `rcgen` makes P-384 keys unless told otherwise, and the warning alone was too short for those. After changing the keys I thought that was all, until a second
profile showed the same function: `rustls` also prefers P-384 for the key exchange. Both are now at the 128-bit level, with P-256 and X25519.

## Measured

The worst checkout of each run in ms, with refusals in brackets. The machine was busy with other work. The first and third rows' last two runs alternated. From the third row on, nodes also let a backlog wait for longer,
and later builds have other speed work, so not all of the gain is from these changes.

| Build | Zone isolated | Zones restarted in turn |
|---|---|---|
| Before | 1,104 (786), 1,374 (4,627), 1,156 | 575, 899 (763), 668 |
| The warning, and the coordinators' two fixes | 919 | 1,015 |
| And P-256 keys | 1,092, 1,512, 628 | 159, 659, 296, 356 |
| And X25519 | 697, 720, 602 | 144, 139, 123 |

In the last row the p99 was under twice the usual from the second second on.

With three shards and the meta leader in the zone, on the third row's code, the worst checkout was 616 ms for 15 s of isolation, 530 ms for a loss of power, and 622 ms for 65 s of isolation. That was at 3,000 to 4,000 a second for each shard, and 120 to 200 coordinators.
In the last, the returned replicas took 10 s to get snapshots, the p99 rose to 130 ms for the second in which one took its shard back, and nothing was refused. I did not run five minutes.

## Going back

On virtual machines a restarted zone took its shards back after 2.5 s, so each coordinator was delayed twice, and the node was still flushing what it had replayed. A shard with dozens of coordinators now stays with a new leader for 20 s.

## Left as it is

Coordinators that go through a follower which dies find that out by themselves, in about 0.35 s. If it only becomes slow, the leader's word to leave it waits in the same queue. In the simulator a follower with a fifth to a third
of its packets delayed some calls by 1.1 to 1.9 s, for 3 s. The leader could tell them directly.

## All the scenes, three times

`scripts/failover --tls`: one shard at 5,000 a second, with 400 coordinators and one core for each node, on tmpfs. It had priority on 14 cores of a machine whose load was 60 to 140. Nothing was refused, and no leader changed without a fault.

| Scene | Worst checkout, ms | The median second's p99, ms |
|---|---|---|
| A sale opens | 30, 32, 30 | 12, 11, 12 |
| No fault | 34, 38, 34 | 14, 13, 13 |
| A zone is isolated for 15 s | 648, 682, 671 | 19, 14, 14 |
| It loses power for 15 s | 609, 649, 669 | 29, 14, 15 |
| Zones restart in turn | 112, 112, 99 | 15, 11, 18 |
| Ten times the seat maps | 43, 54, 33 | 25, 27, 20 |

After the loss of a zone the p99 was under twice that scene's median from the second second on. The shard carried all the seat maps, so none was shed, and the second run just misses the aim of twice the usual p99.

An earlier run had all the scenes in a row, and its restarts took **318 ms**, where the aim is 250. Its zones took 847 and 528 ms. A checkout counts in the second in which it began, so a fault also shows in the 3 s before it.

Five minutes of isolation ran three times, without priority. The returning replica never needed a snapshot.

| A second | The machine's load | Transactions refused | Worst checkout, ms | 100 s after the return |
|---|---|---|---|---|
| 5,000 | Up to 500 | **255,332** | 6,448 | Healthy |
| 5,000 | Up to 400 | **220,033** | 8,675 | Still catching up |
| 1,500 | About 160 | 0 | 867 | Healthy |

The first two were short of processor time, and refused long before the zone returned. So five minutes at the full rate are not shown.
