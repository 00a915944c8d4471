# The rebuilt node on separate machines

Virtual machines of 4 cores, as in [fleet.md](fleet.md). Their network is a tunnel on their own cores, so a round trip's time follows the number
of packets, and processors differ by up to a factor of two. Each storage machine ran three nodes, with default settings and ordinary priority, and each run had a new
cluster. Times are the checkout's store time in ms. Where over 1% is refused there is no p99. *Steal* is the share of 10 s that the host took from the median machine and
from the worst. No sale night below failed its audit, and none outside the power cuts of all machines lost a lease or had a late handoff.

The *skeleton* is a separate small program, not kept in this repository, that sends a sale night's packets and does its syncs with no store behind them. It has no hot sale, no skew and no
cuts, so it shows the least that a protocol of that shape could cost on the same machines.

The three machines that I meant for the meta group got a shard instead, and the meta group shared three storage machines. In the large runs its leader's machine
was often among the worst for steal. That was the same for every build, but the skeleton's oracle had a machine to itself.

## The new build was slower

20 storage machines, 13 for 130 coordinators, and `sale-night --rate 50000 --secs 25 --accounts 2000000`, which is 1.25 million arrivals. In this order:

| Build | p50 | p99 | Refused | Seat map's p50 |
|---|---|---|---|---|
| `e6c7ba4` | 92 | | 24,484 | |
| `46b102b` | 56 | 170 | 2,453 | 25 |
| `e6c7ba4` | 107 | | 60,038 | 32 |
| `46b102b` | 79 | 202 | 4,114 | 48 |
| `e6c7ba4`, `--lock-receipt` | 74 | | 54,886 | 28 |
| The skeleton of `46b102b`'s shape, 15 s | 37 | 78 | | |
| `c7eba41`, no leader leaves a slow node | 69 | 211 | 7,065 | 24 |
| The same, and prewrites answered to the coordinator | 78 | 655 | 9,721 | 26 |
| `c7eba41`, no such moves, no votes and no padding | 74 | | 66,080 | 25 |
| `46b102b` | 53 | 460 | 10,381 | 21 |
| `2ef6ad3`, which has the [wider margin](sick-nodes.md) | 76 | 330 | 0 | 23 |
| The same, counting its messages | 86 | | 26,475 | 27 |

In the first run leaders left a "slow" node 73 times, and with the wider margin 3 times. That was not all of it. I next suspected answers to the primary, then votes, and
switching either off gained nothing. The nodes' counters did show something: 4.3 million messages between nodes, against 1.6 million. Counting them by kind
showed that more were relayed than sent directly, on healthy links. I should have counted first.

## Four causes

1. **Relaying never stopped.** A node answers a relayed message through the same helper, and that answer is a relayed message too. So one urgent watch made two leaders send
   everything three times, for as long as they kept talking. Now only a sender's doubt opens the way back, and a direct echo closes it (`efd6ac3`). The needless traffic had been giving
   followers their round trips, so without it a leader with a slow network gave way too late for its story. Pings now do that (`cd70689`).
2. **Every watch was urgent.** A hold that outlasts a lease is watched twice a second at three replicas, each through two helpers as well: up to 21 messages, where `46b102b` sent 9. Routine
   ones now take 5, and go round only once a link is down (`7cc93ff`). The price is that a watch which is lost to a new cut from all three replicas waits for its repeat, half a second later.
   No story or seed found a late handoff, in 22,000 seeds of four shapes, of which 12,000 ran on the last form.
3. **Deadlock probes were repeated every 100 ms** for each waiter behind a payment. Probes were 781 of a machine's 3,800 messages a second. Repeats now go twice a second (`10eb882`), so a lost probe
   costs that long. These runs have a fifth of the workload's accounts, and so more such waiters than it would.
4. **A prewrite's answer to the primary needs packets of its own** when the two leaders seldom talk: itself, an echo, and an acknowledgement of each. The coordinator's connection is busy anyway.
   Only clusters of up to 16 nodes now use it (`64a5ee6`). That bound is a guess. The gain is from one pair of runs on 183 nodes, and the pair on 63, which still had the first bug, went the other way.

## The peak

60 storage machines, 40 for 400 coordinators, and `sale-night --rate 150000 --accounts 6000000`, for 30 s unless it says otherwise. In this order. *Between shards* is the data packets
that a storage machine sent each second to machines that share no shard with it.

| Build | p50 | Refused | Seat map's p50 | Between shards | Steal, % |
|---|---|---|---|---|---|
| `46b102b` | 139 | 3.3% | 55 | 1,287 | 4, 36 |
| With the first fix | 255 | 12.3% | 95 | 4,791 | 2, 34 |
| The skeleton of `46b102b`'s shape, 15 s | 73, p99 209 | | | | 3, 30 |
| First fix, no urgent watches, no answers to the primary, 20 s | 149 | 4.7% | 60 | 2,221 | 2, 39 |
| First fix, no urgent watches, no probes, 20 s | 129 | 5.6% | 43 | 2,843 | 1, 55 |
| First fix, and none of the three, 20 s | 108 | 2.3% | 35 | 1,638 | 1, 52 |
| A draft of all four fixes | 95 | 3.1% | 29 | 2,049 | 1, 46 |
| `46b102b` | 120 | 3.1% | 61 | 1,221 | 1, 44 |
| The skeleton of two rounds, 15 s | 30, p99 1,477 | 0.4% unanswered | | | 1, 50 |
| `7cc93ff` | 104 | 3.0% | 34 | 1,806 | 1, 54 |
| `7cc93ff`, `--lock-receipt` | 150 | 5.5% | 75 | 2,391 | 1, 39 |
| `7cc93ff`, `--lock-receipt` | 104 | 7.1% | 40 | 2,068 | 2, 43 |

**Every target for the peak is missed.** The aims were no refusal, half of `46b102b`'s median, a third with `--lock-receipt`, and 1.2 times the skeleton's. The median is 0.75-0.86 of the old one,
from one run, and 1.4 times that of the old shape's skeleton. Both builds refuse 3%. Nodes do that, mostly on the same four to six machines, some of which lose little to their hosts.
Leaders seldom leave those, since a node that is merely busy is not slow.

`--lock-receipt` gains nothing here, and refuses twice as much. It is 3.5 to 5 times its skeleton. Its lock goes to a third shard, and its storage machines sent a fifth more bytes. I took no profile of it.

What is left to try: a storage machine still sends half as many packets again to other shards as `46b102b`, and each draws an acknowledgement. Before the last fixes, watches were 834 a second and
bare echoes 523. Moving leaders off a node that refuses while its followers idle is not built.

## Faults

`7cc93ff` on the same machines, at 100,000 a second for 115 s, a rate that it did not refuse. Times are seconds into the measurement.

| At | Fault | Refused | Result |
|---|---|---|---|
| 8 | 40 coordinators cut off | 0 | |
| 22 | A storm of 20,000 locks and 5,000 waiters | 0 | Free after 5.38 s |
| 34 | 40 coordinators paused for 13 s | 0 | No zombie committed |
| 51 | A storage machine without power for 4 s | 0 | |
| 63 | 20 storage machines isolated for 10 s | 6,295 | The p50 was 140-226 ms until 7 s after the end |
| 85 | The machine of a shard's leader paused for 6 s | 0 | I had taken it for the meta leader's |
| 98 | Two machines 30 ms late and one disk at 100 operations a second, for 10 s | 0 | The p50 rose from 75 to 90 ms |

The slowest of 91 handoffs took 5.33 s. The p50 was 83 ms and the p99 589, and 31 million rows were audited. Over half of the refusals came 5 to 7 s after the isolation ended, perhaps as leaders returned. That
misses the aim of 2 s.

At 150,000 for 35 s, with 40 coordinators cut off at 20, the slowest handoff took 5.57 s, the p50 was 127 ms and 1.8% were refused. Its pause of the meta leader came after the last arrival, by my mistake.
Another of 40 s had that pause at 22, for 6 s. A successor led 0.4 s later, the slowest handoff took 5.05 s, the p50 was 128 ms and 4.0% were refused. I did not keep its series,
so cannot say how many of those the pause cost.

## Power cuts, with an upgrade

Six of the machines in three zones, with 6 shards and `--checkpoint-kib 512`. `46b102b` ran a short sale night and three recording clients, and all machines lost power. `7cc93ff` was then started,
and power was cut twice more, within about a second of each start. The folders were small, and all six had been upgraded before the first cut, so **an interrupted upgrade was not shown**.

- The sale's 363,207 rows had the same digest before and after.
- The new build audited the old clients' record: 38,292 acknowledged writes read back, and no violation.

Then came a sale night at 2,500 a second and three new recording clients. Power was cut on one machine, on two of different zones, and twice on all.

- The audit of 532,838 rows passed, and the checker read back 25,554 acknowledged writes with no violation. It did not judge P4 or P5. The sale night's slowest handoff took 5.02 s.
- **4,193 live transactions lost their leases**, from the first cut of all machines on. The cuts of one and two machines cost none. P5 says that a shard's leases expire when all its replicas restart.

## Not done

Three runs of each build, runs of five minutes, the workload's 30 million accounts, and clusters of 583 and 1,000 machines. Finding the causes took their time.
