# Seeds that fail

**Found by** new seeds of `sick`, `stormy` and `regions`. None shows a wrong answer or a lost commit. [Earlier seeds](open-seeds.md) have a list of their own.

A seed replays only at its commit:

```sh
cargo run --profile sim -p leasehold-sim --example seeds -- --shape sick --from 1112 --trace
```

Those from 40,000,000 to 40,022,699 ran at 4b92809c, and the lower ones at 7e761992, unless a row says otherwise. Those at deb4108e fail alike at 8f70c728.

## Fixed

| Seed | What showed | Cause |
|---|---|---|
| `sick` 40003680 | A live holder lost its lease | [Small answers hid lost heartbeats](work-hides-lost-heartbeats.md) |
| `regions` 40018210 | A shard had no leader for 8 s | [A replica that heard nothing put elections off](deaf-replica-puts-elections-off.md) |
| `sick` 1112 | The audit met a damaged row | [It counted as lost while its log was on its way](lost-while-its-log-returns.md). Its judge had been loosened in error |
| `sick` 3102973 | Calls waited 2.2 to 2.7 s for a timestamp | The client's node for those was behind a queue of 2 s. Two others answered its search at once, but each late answer of that node passed for a sign that it worked. Now only an answer to a call from after the check does. The test is `a_coordinator_leaves_a_node_whose_timestamps_keep_coming_late` |
| `regions` 2002974 | A leader that lost large packets was replaced after 1.0 s | A link got four times its round trip before it was tested, and as long again before it was down. The distance now counts once. At 70 ms and five timings, that failover went from 0.76-0.80 s to 0.70-0.74 |

## Open

| Seeds | What shows | Cause |
|---|---|---|
| `sick` 40019254, and 40043232 at 8f70c728 | A live holder loses its lease, although its shard stood still for less than the lease less one interval | The leader's machine died a moment before the last replica paused. The heartbeat in between went only to the leader, and the others get one only an interval later. So the holder had no round trip for longer than its lease. Sending an unanswered heartbeat to the others within 0.1 s would end it, at a cost in messages whenever a leader is slow |
| `regions` 2002892, 40039857 and 40053070 at 8f70c728, 40058795 at deb4108e, and 1000115, 1000377 and 1000709 at 97008067 | A congested leader is replaced after 0.9 to 1.1 s | Its follower [first tries its own link](../../crates/node/src/raft/congestion.rs), which takes a round trip for each step. Without that, a group would go round links that are all as narrow |
| `regions` 2000313, 2001974, 40009592, 40041619 at 8f70c728, 40062034 at deb4108e, and 1000404 at 97008067 | A `lock_first` takes 2.0 to 3.5 s | Its groups overlap and span shards, so it needs up to ten calls in a row. Each takes about 0.2 s from the third zone, or through a follower there. [Since fixed](overlapping-groups-take-a-round-each.md) where they expect different things of a key |
| `regions` 40002349, 40007746, 40031773 at 414a4085, 40033840 at 42fea0c6, and 40023685 on a branch just before 4c76cb8f | A call takes 2.1 to 2.4 s | Its client is cut off from two nodes. It looks for a way to the oracle and to each shard, one after the other. Each search takes 0.4 to 1.3 s, since patience grows with the round trip |
| `regions` 40033599 at 42fea0c6, 40035312 at fa29d0ef, 40041007 at 8f70c728 | A shard has no leader for 1.0 to 1.1 s | Its zone was cut off just as a node there won an election, or was handed the group. The others first gave that node its time, which has the distance in it |
| `regions` 40053631 at 8f70c728 | A congested leader is replaced 1.6 s after a cut | Its link had been narrow for 2.5 s when it was cut off from its near follower, which it then reached through the far one. It reported congestion 0.75 s after the cut, and named now one follower as successor, now the other. It stepped down at 1.2 s, and the far one led 0.4 s later. Why each step took so long is not traced |
| `sick` 40054914 at deb4108e | Reads of a lost row wait 3.2 to 3.7 s before they fail as `damaged` | The leader sent a snapshot to a replica behind a link of 4 kB/s, and then asked it for the row again. That replica answered probes, so the leader waited for it. Its pieces came only when the link recovered, and did not mend the row |
| `sick` 40044788 at 8f70c728 | A new shard has no leader in time | It was born of a split on its parent's leader, whose link had begun to fill 0.5 s before. That leader was replaced after 0.44 s |
| `sick` 3102438 | A shard has no leader in time | It was handed back to a node whose link had begun to fill 0.6 s before, and that leader was replaced after 1.2 s. A node takes a second to notice its link |

Two such failovers as a lease ends would not fit into P4's 2 s. No seed has had both.

**What I got wrong.** The holder in 40019254 had a slow clock, so I blamed that, and let the judge allow for it. Then 40043232 failed alike on a true clock. That allowance is gone again.

`straggling` also fails some seeds with a late checkout or a needless change of leader, such as 45000001, 45000002 and 45000035 at 8f70c728. [Their causes](../checks-made-strict-again.md#seeds-that-nobody-had-explained) were found later.

## The judge was wrong

Each passes with its judge corrected and the same events.

| Seed | What showed | What happened | The judge now |
|---|---|---|---|
| `stormy` 3100944 | A holder that "kept reaching" its shard lost its lease | It had heard no node for 2.4 s of a 2 s lease, so P6 demanded the expiry. An outage put that off by 3 s. Its only call had taken no key, and the judge counted a lease from the first key | Counts such a lease from when its holder was told of it |
| `stormy` 40018186 | A key that a cancelled call had asked for stayed locked | The simulated application crashed in the same microsecond, before anything was sent. The lease ended in time | Expects no release from a transaction that is abandoned in that round |
| `regions` 40009512 | Two replicas had no leader for 7 s | The meta group was down, and the leader was cut off 0.15 s after the third replica had come back. That is [the exception](../../docs/promises.md#the-fault-model) in the promises. The judge allowed 0.1 s for the news and a round trip | Adds the distance twice |
| `regions` 40002666 | Calls failed as `damaged` | The only sound copy was cut off. The judge took a replica that was just moving in for another | Counts only replicas that have rows |
| `sick` 1487 | Reads failed after 7.6 s of their 10 | Their only sound copy was behind a link of 4 kB/s, which the judge accepted as the cause of a wait but not of a timeout. The client's clock ran at 137% | Accepts it for both |
| `regions` 1000451 | A new shard waited for an operator | Two of its folders were copies. The third replica was born after its folder had been copied, and so was an original. The manual [says](../../docs/promises.md#old-disks) that such a shard waits | Knows which groups a copy had |

Three more judges were wrong, and were [mended later](../checks-made-strict-again.md#four-judges-that-were-wrong):

| Seed | What showed | What happened |
|---|---|---|
| `sick` 40033964 at 42fea0c6 | A commit's outcome was unknown after 6 s | The only sound copy of its row was on a node whose log had stalled. It was mended 14 ms after that ended. The judge accepts this cause only for `unavailable` |
| `stormy` 40034983 at fa29d0ef | A shard waited for an operator, who never came | All three folders were copied, but the group had committed with the first before the other two went. So it was an original again. The simulator counts it as a copy until all its node's groups have caught up |
| `regions` 40058453 at deb4108e | A call waited 1.5 s "only for others that waited" | There was no cycle. Its client was cut off from two nodes, and took 1.0 s to send the call through the third. The answer was `Stale`, so the call began again under a new identity. The judge took the old one for a second waiter. The delay itself is the search for a way, which is [open](#open) |

## Planted bugs

`receipt_outlives_an_accepted_risk` was [masked again](masked-planted-bugs.md) by the boot that the meta group logs. Its story ran before `finalize` to avoid that, but the older format now logs boots too. It now holds that message back.

## Totals

These count the finished batches of seeds from 40,000,000 on, over eight builds. Failures include those that are fixed and those of a wrong judge.

| Shape | Seeds | Failed | Seeds at 8f70c728 | Failed | Seeds at deb4108e | Failed |
|---|---|---|---|---|---|---|
| `sick` | 20,400 | 6 | 4,800 | 2 | 2,400 | 1 |
| `stormy` | 20,500 | 2 | 4,900 | 0 | 2,400 | 0 |
| `regions` | 20,300 | 19 | 4,800 | 5 | 2,400 | 3 |

Sixteen other shapes passed all of their 4,100 seeds at 8f70c728 (200 or 300 each), `straggling` failed three in a batch that did not finish, and `customer` was not run.
