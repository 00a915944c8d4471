# A leader on a congested link, and bulk data on narrow ones

## The problem

[The fourth check](final-check.md#the-fourth-check-on-e2c553b) found handoffs up to 8.76 s after the lease while one node's link was throttled.
I repeated that with three nodes in network namespaces, six shards, `bench sale-night --rate 400`, and a holder stopped every 125 ms on a lease of 2 s.
With one node's sending at 2 Mbit/s behind a queue of 300 ms, 20 of 91 handoffs were late, the worst by 8.0 s after the lease. There was no election.

The link's own queue held 30-57 KB, or about 0.2 s, so heartbeats kept coming. The time went in the leader's two Work sockets, which held 100-440 KB
each after a few seconds, with every verdict and grant at the back. The rule for [slow nodes](sick-nodes.md) was switched off on purpose once commits
took over 150 ms. A transfer could not have finished anyway, since it waits for the whole log to reach the transferee.

## Telling a bad link from a full one

A leader that fills a sound link looks the same from inside. Where a machine leads one shard, its followers are idle in both cases.

| Option | Verdict |
|---|---|
| Resign when commits are late | Not built. On equal links each leader would resign in turn. |
| Compare round trips with the followers' | Not built. An idle follower always looks quicker. |
| Try each follower once, and let those rest that fail too | Not built. It costs two elections in each overload, and breaks P4 when nodes are throttled one after another. |
| A follower proves that its link carries several times the leader's load | Built. |

A leader complains in all its messages while they take over 150 ms to reach a majority and be echoed. It names its load and a follower. That follower
sends the other padding in doubling steps, up to four times what the leader sends in 50 ms, and each step must arrive within 50 ms. If they do, and the
complaints have lasted 100 ms, it stands without a pre-vote. The new term makes the old leader's backlog harmless. The old leader rests for five minutes.

A trial measures bytes, and a machine may be short of packets. So each message counts as 1,500 bytes, and if a successor is soon replaced too, the next stays for 2 s.
Each further one in a row stays four times as long. So a third congested leader within a few seconds can still make a handoff late.

| One node's sending is limited to | Leaders replaced after | Worst handoff after the lease, of about 95 |
|---|---|---|
| 2 Mbit/s, before the change | Never | 8.02 s |
| 2 Mbit/s | 0.8-0.9 s | 0.69 s |
| The same on the meta leader, with the queue a hop away | 0.8 s | 0.56 s |
| 5 Mbit/s, beside a foreign flood of 7.5 | 0.9 and 1.6 s | 0.99 s |
| 15 Mbit/s at 3,000 a second | 0.7-0.8 s | 0.30 s |

Each is one run of the first version, on a busy machine. A later build took 0.43 s in the first case. Twelve live holders on leases of 2 s kept them in each. The independent check's seed 2, with only
throttles, went from 12 late handoffs of 443 to none, the worst at 0.74 s. It also showed one pair of commits out of order, as in finding 4.
I did not reproduce the resumer's lost lease.

With all three links at 10 Mbit/s and 4,000 offered a second, the old build had six elections in 17 s and the new one none, in one run each. In
`scripts/saturate nodes 10 200 4000` leaders stepped down four times before and six after, at 712 and 733 commits a second. That script does not say why.

What went wrong:

- Complaints first rode on heartbeats alone, and only the named follower acted. That was the 1.6 s above, I think because its Pulse connection was waiting to
  retransmit. Now every message carries them, and the other follower has a turn 100 ms later.
- With four voters I took the quickest follower's lag for the majority's. It was zero, so no trial could pass.
- A leader that reached its followers only through a helper complained too. Links that carry nothing are left to relaying and elections.
- The pause after failed trials outlived its cause, and kept a congested leader for 2 s. It now grows only with failures that cost bytes.
- At first every successor had to stay for 2 s. In seed 558000045 one was congested a second after it took office, and led for 1.4 s more.

The simulator's `sick` shape draws links of 2-256 KB a second, half of them beside a foreign queue of up to 400 ms. P4 is judged through them as through any
single fault. A queue grows by degrees, so the 0.7 s for a new leader count from when it reaches 150 ms. `chaos` does not draw this fault.

## Failovers that missed 0.7 s

About one `sick` seed of 2,500 had a shard without a leader for too long. I traced 16, and they had no one cause.

| Cause | Seeds | Change |
|---|---|---|
| Both followers stood at once, with equal logs. The old leader's log was longer, so it voted for neither, and they waited 0.4 s. | Five, such as 93008413 | The one with the lower id stands again at once, as one with a longer log already did. |
| An append came after its leader's resignation, which had taken the quicker lane. The followers followed again, for 0.3 s. | 79000439 | They ignore a term's work once its leader has resigned. |
| The complaints came late, or with gaps. | Ten, such as 93027513, 93038958 and 120011152 | None. |

Both changes act only once the old term has ended. At first a tick during the sync of the replica's own vote undid the tie-break, in seed 122022147.

The same 15,000 seeds had three failures before and one after, with 179,892 and 180,189 elections. Another 25,000, run before that last repair, had seven. All seven fail
without the changes too, and six are of the third kind. So about one seed of 6,000 still fails. These counts are too small to say by how much the rate has fallen.

In the third kind the queue mostly fills at a stroke. The leader takes its links for cut, and so complains only after 250-300 ms. The complaint then spends up to 300 ms in the
queue, and must last for 100 ms. That is exactly two heartbeats, so a little jitter makes it three. In 122010438 a link also lost the padded heartbeats.

| Option for the third kind | Verdict |
|---|---|
| Complaints need last only 90 ms | Five of nine such seeds passed, some perhaps by taking another course. Not kept: a shorter stall would depose a leader, and I did not measure how often. |
| Complain while the links look cut | Not built. It would replace a leader after a short outage, or one that has a way round. |
| Count a leader's doubt as a complaint | Not built. One complaint after a short deafness would then be enough. |

## Bulk data

[followers.md](followers.md) blamed the elections on 40 Mbit/s links on single calls of a megabyte. But the benchmark's calls have about 128 KB. It was the room,
at least 1 MiB for each shard and copied twice, that could take the link for 0.4 s. Three things have changed:

- A reactor's leaders share one room. It starts at 256 KiB, and follows the lag to a majority between one call and 8 MiB.
- A read's page is half the room, within 64 KiB and 1 MiB.
- An append of over 192 KiB goes in pieces, each once the last has arrived. Heartbeats and other groups pass it. Pieces double while they take under 40 ms more than the
  link's quickest recent round trip. At first that was the quickest ever, so a wide link that had become longer got only 64 KiB in each round trip.

| Option for a large entry | Verdict |
|---|---|
| A longer election timeout while bulk is on its way | Not built: it would lengthen a real failover. |
| Smaller socket buffers | Not built. A fixed size caps distant links, and the simulator cannot test it. |
| Cut calls in the coordinator | Not built: one value may have a megabyte. |
| Pieces | Built. |

In the simulator, on 5 MB a second, calls of 128 KB depose nobody with the smaller room alone. Calls of 1 MB then still caused 14 elections, and with pieces one.
The incoming call had silenced the link for 200 ms, so it counted as down, and the append went out whole and through a helper too. A link must now be silent for an
election timeout before that happens, and there are none.

Real processes on 40 Mbit/s links with a queue of 200 ms, one run each, all with TCP's BBR. The machine did not allow another congestion control.

| Load, of 63 MB | Before | After |
|---|---|---|
| Benchmark, one shard, 60 or 400 clients before and 200 after | 29.0 and 32.1 s, no election | 29.5 s, none |
| `restore`, one shard | 27.3 s, none | 31.6 s, none |
| `restore`, 12 shards on three nodes | 18.8 s, none | 16.5 s, none |
| Four backups at once | 53.3 s, three elections | 53.2 s, two; after the last change below 53.2 s, none |
| 400 clients read 60,000 accounts | Not run | 25 s with their start, none |

So the fleet's elections under a load did not show on one machine, and only the simulator shows that part cured. The backups' leaders left because the short queue
of their own pages made them look slow. A leader's network now does not count for that while large calls or answers are on their way.

## Not handled

- **Equal links on the small fleet.** With the first part alone and all twelve storage links at 40 Mbit/s, a bulk load had 17 changes of leader and an overload 16.
  Many were logged as congestion. That reason is also given when a complaining leader loses an ordinary election, so it is not known how many trials passed.
  A shaper that lets a megabyte through in one burst would pass them.
- **The 0.7 s for a new leader is sometimes missed,** in about one `sick` seed of 6,000: see [above](#failovers-that-missed-07-s). In seed 91129786 on 31d1b4a it took 1.18 s from the throttle's start,
  and in seed 433 on a742fed 0.82 s. No seed has shown a lock held past the lease plus 2 s through this fault, but two such failovers in one handoff could do that.
- One call or answer of a megabyte still crosses a client's connection whole. Below about 30 Mbit/s that can outlast an election timeout.
- Snapshots and catching up keep their fixed windows of 4 and 2 MiB, and the change feed's pages take no room.
- Reactors do not share their rooms.
- The router is no smaller, and this adds mechanisms to the node.

## A rebuild under a congested leader

In a story with the leader's link at 20 kB/s and the third replica wiped, the remaining follower cannot win an election, yet it deposes the leader every 2.7 s. Each time the snapshot starts over, and the run
did not recover. With the takeover off, the replica is rebuilt in 13-18 s. It is [fixed since](bugs/congested-rebuild.md).
