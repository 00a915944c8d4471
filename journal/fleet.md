# Sixty shards on separate machines

All on 4-core AMD EPYC virtual machines with 16 GiB and an 8 GiB data disk. Their network is a tunnel that runs on the machines'
own cores. Idle, a TCP round trip took 1.5 to 3.2 ms, and a sync after an overwrite 0.3 ms. Machines and runs vary a good deal,
and a figure is one run unless it says otherwise. The first part is of `d736ef3`.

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

## The first attempts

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

   An earlier series at 15,000 gave medians of 64, 52 and 49 ms for none, 1 and 2 ms. The wait became a quarter of the measured round,
   at most 1.2 ms, and nothing where rounds take under 2 ms, because on one machine it would lengthen the hold on a hot row.
3. **Leaders spread over machines.** The first placement evened out leaders over nodes, and put three on some machines.

At 150,000 arrivals a second that build committed 133,900, refused 4.9%, and had a median of 139 ms. At 20 shards and 50,000 it had
a median of 70 ms, and refused over 1%.

## Fewer packets

A few shards with 400 coordinators send as sparsely as sixty do, so most trials had that shape, at 2,500 transactions a second for each
shard. Runs of 10 to 20 s. Figures are the checkout's p50 / p99 in ms.

| Change | Commit | What it did |
|---|---|---|
| No receipts between nodes; TCP's own timeout notices a cut | `0fd8d3e` | Quiet connections between nodes: 0.40 to 0.26 packets a transaction, on loopback with 21 nodes, together with the greetings |
| Acknowledgements wait for a call to ride on | `0fd8d3e` | Coordinators' bare acknowledgements: 1.55 to 0.93 a transaction, on loopback |
| Greetings only within groups and to the meta group | `474b147` | 5 a second from each node, in place of 182 |
| A commit's verdict rides on the next call | `f13ca27` | A coordinator machine's packets: 37,400 to 33,100 a second. On loopback, with the hold forced on, 11.6 to 9.9 a transaction |
| Nearer to one batch at a time | `5f1c9d4` | Below |

Linux leaves its delayed-acknowledgement mode whenever one has waited 40 ms in vain, which a coordinator's connection in a large
cluster does all the time. Asking for the mode again after each lull was the cheapest gain.

Holding a verdict is only right if nobody waits for it. The coordinator cannot know that, so the shard tells it. A waiter then loses
one round trip, and a lock that does not wait can find the row taken for up to 100 ms after the acknowledgement.

The wait between a leader's batches, at 4 shards, in this order:

| Wait | p50 / p99 | Disk writes a second, on two machines |
|---|---|---|
| One round | 25.9 / 49.5 | 2,000, 1,500 |
| A quarter of a round, as before | 26.1 / 60.1 | 4,400, 3,500 |
| One round, no thread for applying | 28.3 / 56.1 | 2,000, 1,600 |
| One round less 1.5 ms (chosen) | 23.1 / 44.4 | 3,500, 2,500 |
| One round | 26.1 / 44.8 | 2,100, 1,700 |

The chosen one needs no threshold: it is zero for quick rounds. At 20 shards, a round less 0.3 ms was no better (31.0 / 59.6 against
31.5 / 59.0).

Old against new, on two sets of 11 machines that took turns: 6 shards, 400 coordinators, 15,000 a second, 300 hot buyers, ordinary
priority. The new build also has other work, among it another allocator.

| Build | p50 | p99 | Packets a second on a storage machine |
|---|---|---|---|
| `ec31f7d` | 29.4, 26.3, 29.4, 24.3 | 81, 86, 83, 56 | 46,000-48,000 |
| `7436524` | 21.3, 23.7, 21.1, 24.4 | 62, 62, 61, 69 | 39,000-42,000 |

Not built:

- **One connection for both directions between nodes.** It would save about a tenth of the packets. But a node would then send entries to
  whoever dialled in under a peer's number, and not to the address in the map, so an old copy of a machine could acknowledge them.
- **Sending to the second follower lazily.** The tail here comes from slow machines, and the quicker of two followers hides one.
- **Relays that combine coordinators' calls.** A pair of machines exchanges a message every 3 ms, so sharing a packet costs more time than
  it saves, before the extra hop.

## The loop waited for a core

At 20 shards and 50,000 a second the p99 still wandered between 70 and 120 ms, with bursts of refusals from leaders that used half a
core. I guessed at disk reads on the loop, and found it waiting for the disk in under 0.3% of samples. The scheduler's own account had the
answer: the loop ran for 45% of the time, and was ready but not running for another 27%, while a third of the machine was idle. The likely
cause is that the threads it wakes, the tunnel's above all, are put on its core. On a slower machine the two shares add up to nearly all.

| Trial, in this order | p50 / p99 | Refused |
|---|---|---|
| Two oracle requests in flight | 31.4 / 75 | 0 |
| `nice -n -10` | 32.1 / 78 | 0 |
| A thread for writing to clients | 35.1 / 116 | 5,761 |
| The loop at real-time priority | 32.4 / 61 | 0 |
| No change | 37.1 / 89 | 0 |
| Loop and log at real-time priority, the rest only when idle | 53.3 / 100 | 0 |
| The store's threads only when idle | 32.0 / 104 | 759 |
| The loop at real-time priority | 31.5 / 59 | 0 |

With that priority the loop waited for 1% of the time. It takes a privilege, so it is advice in the operations page and not a default, and
all the final runs have it. At 5 shards, sleeping 250 µs between rounds (35.7 / 159) and keeping the nodes on two cores (refusals) made
things worse.

One process for each machine, hosting three replicas, was no different from three processes: 23.4 / 39.7 against 22.7 / 42.0 at 6 shards.

## What is left

A checkout meets three shards and one coordinator's machine, so its p99 is that of the slowest machines. In one run at 20 shards a
prewrite's median was 6 ms at the quickest shards and 16 ms at the slowest, whose Raft rounds took only 2.2 and 3.4 ms. The rest is
mostly the queue in that machine's tunnel. Which machines are slow changes within minutes.

## At full size

The figures are in [earlier-figures.md](earlier-figures.md#separate-machines). The runs at 6 and 20 shards are of `7436524`, and the
five-minute runs of `f4a8f27`. The faults, and the other runs at 60 shards, also have the fix of `66f7e70`. Machines were scarce, and came
in batches. With only 25 for the coordinators, each carried 71,000 packets a second, and 60,000 arrivals gave 24 / 59 and 45,000 gave
21 / 46.

The first run of faults at 150,000 a second did not recover. From the isolation of a third of the storage to the end, 70 s after it had
healed, the fleet committed about half, and elected 449 leaders in all. 15.6% were refused, one lease was lost, and two handoffs took 7.3
and 11.8 s. The audit was clean. The same faults at 20 shards had cost no lease.

In the logs, most new leaders were held up for 200 to 1,700 ms in the very round in which they began to serve, and many were deposed at
once. A leader took all the calls that had waited for it in that one round, on a replica that had read no rows lately. I also suspected the
threads that look up 180 peers' names, but the first elections had done that without a pause. Now a leader takes 32 such calls in a round,
and one more for each that arrives, so the order holds and the queue only shrinks. In the same run again, the logs of 15 machines had four
pauses, of at most 180 ms.

Recovery is still slow. For 38 s after the third came back there were refusals and elections, some of them from handovers to the returning
nodes that timed out. [Their cause was found later](handing-back.md). And a node dropped its first message to a peer while it looked up the name, so with host
names a new leader's announcement reached distant nodes only through the meta leader, up to 2 s later. That message now waits.

## When the network gives way

Sixty shards on only 20 machines, with 400 coordinators on 9, at 30,000 a second (`7436524`). The tunnels of two coordinator machines
could not keep up, and dropped 480,000 packets. Five shards lost their majority for a while. 2,048 transactions lost their leases, most
of them on the worse of the two machines, and one handoff took 8.6 s while its shard had no leader. The audit found every row right.
At 15,000 a second the same cluster was well.

That build refused nothing for overload. A node measures how long calls wait for its loop, and these waited in the network, where slow answers
bring probes and new connections on top. Coordinators [now hold back](admission.md#a-saturated-network-95cab77) when their calls grow slow.
This run has not been repeated with that.

## Twenty shards again

After the change of disk format, handing back, thread priorities, tripwires, thread pools and refusals by coordinators: `f074357` against
`81059a0`, each on its own folders of the same machines. [The figures](earlier-figures.md#twenty-shards) are over twice the earlier
ones for both builds, so they say nothing against `7436524`. The order was new, old, old, new. A coordinators' machine that I sampled lost 15% of
its time to its host. I did not repeat the pair at 40,000 a second, where the new build's p99 was the worse.

Six of the 20 storage machines were isolated for 15 s, the most that leaves every shard a majority:

| Build | Run | Refused from the isolation on | Last refusal after the return | Lead handed back after |
|---|---|---|---|---|
| `f074357` | Six faults | 44,568 | 8 s | 3-5 s |
| `81059a0` | Six faults | 0 | | 1-3 s |
| `f074357` | The isolation alone | 0 | | 3-4 s |
| `f074357` | The same, and a tenth of the coordinators cut | 21,605 | 9 s | 3-5 s |

Each shard's lead went back once, and no handover timed out. But neither did one with the old build, so this size cannot show that the 38 s
are cured. The old build's only refusals were 8,056, some 4 s after the machine that had lost power was started again. The new one refused 224 around that fault.

The new build can refuse where the old one was only slow, with a p99 of up to 850 ms for 4 s. In the first second refusals took 90-190 ms, so nodes
made most of them. After that they took 1 ms, so coordinators did. I do not know whether those followed a node's share or their own
measure of delay. Both runs that refused had a tenth of the coordinators behind the benchmark's proxies, and the one that did not had not.

### A connection that takes calls and gives no answers

In the third run a handoff took 13.5 s. Its holder had been cut off for 13 s, so I first thought that only its return had freed the row. But the
leases of its other transactions had run out on time. In the fourth I cut 15 coordinators as the isolation ended, and three handoffs took 12.4-12.5 s, one of
them from a killed holder. All four ended 28-29 s after the isolation began, which is TCP's seventh retransmission.

`ss` showed no connection between nodes in backoff, but two to the waiters' client, each with 8 bytes unacknowledged since the isolation began
and a few hundred unsent. A leader that steps down tells all its clients. An idle client has nothing unacknowledged, so its own timeout never fires, and
it keeps the connection. After the cut its calls arrive and are acknowledged, while the answers wait behind the node's retransmission timer.
Only dialled sockets had a timeout.

Three nodes in network namespaces show it too: 5 s after a silent cut of 15 s, an idle shell's next locks took 7.4 s with either build.
The simulator and `chaos` cannot, since neither loses TCP's packets.

Nodes now put the same 2 s limit on the connections that clients have dialled. The client's next call is then answered by a reset, and it dials again.
The other cure would have been for a coordinator to replace a connection that owes answers while probes on the other get through. But a busy
node looks the same, and would be met with new connections. An idle shell's slowest transaction after a silent cut of one node, one run each:

| Cut, and the pause after it | 4 s, 0.1 s | 8 s, 1 s | 15 s, 5 s |
|---|---|---|---|
| Before | 0.81 s | 2.29 s | 6.89 s |
| After | 0.05 s | 0.05 s | 0.05 s |

My first two tries showed no fault at all, because they began with a short cut. That made the client open its connection for probes, which the long cut then
stopped too, so the client suspected the node and went through a follower. The harm needs one connection stuck and the other new.

## Power loss

6 shards on 6 machines and the meta group on a seventh, under a sale night of 4,000 a second and three recording clients, with a
30 s history window. Power was cut, and the marks on tmpfs were removed as a reboot would: on one machine, on two that share shards,
and on all seven. Then a disk at 30 operations a second, 5% packet loss, and wall clocks moved by an hour and a day.

The record of 53,265 transactions had no violation, and all 68,420 acknowledged writes were read back. The sale night's audit passed.
It lost 3,705 leases, as it must when all replicas restart. That record had no dead coordinator, so it judged neither P4 nor P6.

### With disk format 2

Six machines of 2 cores with one node each, and `--checkpoint-kib 512`. Beside three steady recording clients, a fourth was started again and again, and in
turn killed or paused for 14 s. After 28 of the 57 reboots of the first two runs, a store held the files of a checkpoint under way.

| Build | History | Power cuts: one, two, all machines | Also | Writes read back | P4, P6 cases | Rows in the sale's audit |
|---|---|---|---|---|---|---|
| `871a91c` | 30 s | 3, 5, 4 | | 159,812 | 34, 39 | 2.5 million |
| `871a91c` | 30 s | 2, 0, 3 | Slow disks, 5% loss, clocks | 146,431 | 43, 33 | 1.5 million |
| `7ca2f94`, upgraded | 10 min | 1, 2, 3 | | 53,148 | 11, 14 | 1.3 million |

There was no violation. One disk at 30 operations a second cost no refusal, and nor did the clocks. With all disks at 400 operations and 15 MiB a second, the cluster
served as long as its caches were warm. After a power cut it committed nothing in the 17 s until the next: loops were held up for up to 1.4 s, probably by reading
rows, and leaders kept changing. The sale night counted one late handoff in that run.

Three clusters written by `81059a0` were upgraded to `7ca2f94`, with six power cuts of all machines during the first starts. Five fell in the first store's
rewriting or before it, and one between stores. A scan of the sale's rows had the same digest before and after each time. For the largest, recording clients had been running when the old build
lost power, and their record was clean too. Each interrupted attempt left its tables behind, so a folder grew from 624 to 960 MB. `c93c037` frees them.

## Six machines again

`cb12995` on six storage machines of 2 cores, in three zones, with 6 shards and a 30 s history. A sale night with 300 hot buyers ran on a seventh machine, and
recording clients on an eighth: three steady ones, and a fourth that was killed or paused. `leasehold check` found no violation in any of the six records.

### The silent cut

One zone was isolated for 15 s at 2,000 a second. Within 2.5 s of its return, four coordinators were cut off and four paused. The build before the fix ran first,
without recording clients, to show that the test finds the fault. No run had a refusal, lost a lease or failed its audit.

| Build | Runs | Late handoffs | Cut to next grant, at worst |
|---|---|---|---|
| `dc63dbc` | 3 | 13 of 24 | 11.7 s |
| `cb12995` | 6 | 0 of 48 | 5.02 s |

### Power cuts

At 2,500 a second and with `--checkpoint-kib 512`, power was cut 5 times on one replica, 3 times on two and 6 times on all. Three cuts came under 5% packet loss, and two with
wall clocks up to a day off. Marks and page caches were cleared at each start. After 19 of the 53 reboots, a store held two checkpoint files.

The checker read back 109,891 acknowledged writes, and the audit of 1.9 million rows passed. Commits resumed within about a second of the nodes' start. One handoff of 27 took
8.8 s, across a cut of all machines, which P4 does not cover.

### Slow disks still fail after a reboot

All disks had 400 operations and 15 MiB a second from 18 s before a power cut of all machines, until 65 s after the reboot, or 90 s in the last two runs. The load
stayed at 2,500 arrivals a second, of which 2,330 usually commit. Times count from the reboot. Elections include the first seven.

| `--checkpoint-kib` | Nodes started | Commits a second | Elections | Longest round of a loop | Late handoffs |
|---|---|---|---|---|---|
| 512 | 7-9 s | None until 7 s, about 200 until 22 s, then 1,000-2,500 | 42 | 1.3 s | One, still held after 20 s |
| 512 | 7-9 s | Next to none until 9 s, then 29, 144, 201 and 397 for 5 s each. The benchmark failed at 33 s. | 43 | 14.6 s | One of 38.8 s, and no final count |
| The default | 20-29 s | 9 on average for 60 s, and 564 by 80 s. The benchmark then failed. | 64 | 19.8 s | No final count |
| The default, with `--no-cuts` | 20-22 s | 7 on average for 60 s, then 1,080 on average, and the usual 3 s after the limit ended | 66 | 22.5 s | Not measured |

So [reading ahead](slow-disks.md) had not cured this. [A later build](#slow-disks-with-early-refusals) does much better. With warm caches and the default, the same disks carried the whole load at a p99 of 220-300 ms.
Both late handoffs began before the power cut. The checker does not judge P4 or P5 while disks are slow. The first and last runs reached their audits, and passed.

- **The start reads the whole log.** With the default that was about 250 MiB for each node.
- **The loop still reads tables.** In the last run I sampled the threads that waited for the disk. After the start, the loop did so in 719 samples, 713 of them in a read of a table,
  mostly of one 4 KiB block. Meanwhile the threads that read ahead were waiting for the same disk. I do not know which lookups those were, or whether the bound on held calls had been passed.
- **The benchmark's cuts can overlap.** Twice it ended with "a process of the run has gone". Each time the process was one whose turn to be killed had come twice, since
  its marked rows had taken over 30 s to lock. I infer from the code that one turn killed it under the other. That is why the last run has no cuts. A turn now waits for the one before it. A second reading found that this drops no cut and hides no late handoff.

### Slow disks with early refusals

The same test on `3a0ca04`, which [refuses new work that has waited long for the disk](slow-disks.md#after-a-reboot). It ran twice, with the default `--checkpoint-kib`, the benchmark's
cuts, and the limit on for 90 s after the reboot. The machines were new ones of the same shape, and the cluster was younger: 200 s of load before the first run's limit. Each node
again had 256-302 MiB of log.

| Run | Nodes started | Commits resumed | Commits a second, 0-60 s | 30-60 s | 60-90 s | Elections | Longest round of a loop | Late handoffs | Rows audited |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 19-30 s | 32 s | 540 | 1,081 | 2,305 | 18 | 0.87 s | 0 of 32 | 2.1 million |
| 2 | 19-22 s | 22 s | 855 | 1,467 | 2,318 | 21 | 0.30 s | 1 of 14, still held after 20 s | 1.1 million |

The collapse is gone. Commits resumed within 2 s of the last node's start, and were at the usual rate about 60 s after the reboot, with the limit still on. Both sale nights ran to the end,
lost no lease and passed their audits. `leasehold check` found no violation, and read back 65,467 acknowledged writes. It does not judge P4 while disks are slow.

Recovery is still slow:

- **The start takes as long as before**, since it still reads the whole log. The late handoff began before the power cut, and its 20 s ran out about when the shards had leaders again.
- **Work is refused until 70-80 s after the reboot.** The runs refused 131,597 and 108,083 arrivals, the outage included.
- **Leaders still step down for a stalled disk**, 13 times in the two runs. Four of those were before the power cuts, where the first run also refused 353 arrivals.

Then, on ordinary disks and under the same load, power was cut twice on one machine, once on the two of a zone, and twice on two that share shards. Only the last two cuts, which took a majority,
cost refusals: 7,569. No lease was lost, and none of 13 handoffs was late. The audit of 1.3 million rows passed, and the checker read back 64,998 acknowledged writes with no violation.

## A thousand machines, on paper

Take 1,000 storage machines, 1,000 shards, 3,000 node processes and 6,700 coordinators, at the same load for each.

| Grows with | At 60 | At 1,000 |
|---|---|---|
| Oracle requests: one in flight for each leader | 42,000-48,000 packets a second at the meta leader, a third of a core in its loop | 17 times that, or timestamps 17 times as slow |
| A coordinator's calls to one node | One every 40 ms, so verdicts and acknowledgements ride on them | One every 700 ms, so none do: about 16 packets a transaction in place of 10 |
| Connections from coordinators, for each leader | 800 | 13,400, which needs a limit of 27,000 open files |
| Heartbeats for each shard | 400 a second | About 2,000: nearly one for each open transaction, as a coordinator has less than one on a shard |
| The meta leader's greetings | 183 a second, of 61 leaders each | 3,000, of 1,001 each: about 15 MB a second |

The oracle gives way first. On this network its machine is full at about 70,000 packets a second, which is 100 shards; on a faster one its
loop is, at about 180. The map takes no more than 1,000 nodes, or 333 such shards. Combining timestamps in two levels is the next step.
