# Leading from one region

[The manual](../docs/regions.md) has the rules. Below, 12/70 means round trips of 12 ms between the regions a and b, and 70 ms from both to c.

## The problem

A cluster over three regions was safe, but its leaders and its oracle sat anywhere. On 0.4.1 at 12/70 a checkout took 316 ms at the median, unless zone c happened to look slow.

| Option | Verdict |
|---|---|
| A standby cluster, or a faster restore | It loses the last second of commits, and every hold. A seat could be sold twice. |
| Five replicas | They do not survive a zone and one more machine either, and receipts work only for three voters. |
| Let the measure find the near zones | It does where one zone is far from both others. It cannot know where the clients are, or choose between a and b. |
| **The operator lists the zones, and that is one term of the ranking** | Raft, the lease clock and the proofs for old disks do not change. |

## Where the time goes

`scripts/regions`: six nodes, 12 shards, 200 a second, 15 s, clients in a. The builds ran in turn, on a machine with a load of 50 to 70 on 32 cores.

| Checkout p50 / p99, ms | First | Second | Third |
|---|---|---|---|
| 0.4.1 | 78 / 137, since c looked slow and lost its leaders | 316 / 636 | 327 / 664 |
| `lead-from a,b` | 47 / 62 | 46 / 60 | 45 / 59 |

A checkout makes four round trips to b in a row, two for its locks and two for its commit. That is 48 ms, less where a timestamp is already on its way. So the median is at the limit of this protocol,
and only fewer round trips would lower it. Locking the order's key saves one.

| One run each, at 12/70 unless it says otherwise | Aim | Result |
|---|---|---|
| `--lock-receipt` | 40 / 60 ms | 32 / 47 |
| Clients in b | | 93 / 120 |
| All 20 ms apart, three nodes, 36 coordinators, 700 a second | A p50 of 110 ms | 74 / 100 |
| All leaders are in a | Within 15 s | 1.5 to 3.1 s |
| They stay there | Ten minutes | No change of leader, and 46 / 72 |
| A planned switch, and back | | 1.5 and 1.0 s. The slowest checkout took 176 ms |
| Stretching a running cluster | No failed call | None, and no change of leader |
| a stays away past `--dead-after` | No group has two replicas in b | All 13 have two in c |

| a is cut off, with clients in b | Aim | Three runs | A fourth, on a starved machine |
|---|---|---|---|
| Refused, leases lost, wrong answers | None | None | Not reported |
| The slowest put | 1.5 s | 0.96, 0.80, 0.96 s | **2.36 s** |
| A dead holder's row, if a goes as the lease ends | 7 s | 5.8 s twice. The first run cut too late | 5.1 s |
| Holders that were cut off with a, and commit | None | None | None |
| a leads everything again | 30 s | 3.8, 6.9, 3.8 s | **7 of 13 after 60 s** |

Meanwhile a checkout's p99 is 450 ms, since b and c are 70 ms apart.

## Capacity

Six nodes with `--cores 4`, of which two lead, and the clients and the links on the same 32 idle cores. One run of 10 s each.

| Arrivals a second | No distance | 12/70 |
|---|---|---|
| 30,000 | 24 / 161 ms. Leaders use 1.8 cores, and followers 0.6 | 65 / 158 ms. They use 1.5 and 0.3 |
| 60,000 | 55,900 commit, and 6,839 are refused | 51,600 commit, and 53,867 are refused |
| 90,000 | 61,100 commit | It did not end in the minute that it had |

Distance costs no processor time, since batches grow. What costs is that a third of the machines do all the leaders' work. Past their limit, shards leave for their queues, also to c.
The program that delays the packets used two cores at 60,000 a second, so it may be what set that limit. Separate machines have not been measured.

## What each rule gains

Each was left out in the simulator, as a planted bug.

| Left out | Then |
|---|---|
| Distance is no delay | A zone that is far from both others cannot keep its groups |
| Distance is no lag | A queue of 100 ms at 70 ms deposes a leader as congested |
| A lost majority is an outage | A zone that was cut off once has to rest |
| The nearest witness | A lock or a commit takes 33 to 39 ms and not under 32, with the other witness 30 ms away. At 70 ms a repeat soon turns to the near one anyway |
| Followers stand a distance apart | The third zone wins where it is nearer to the lost leader, and the group then moves again |
| A worse zone's distance counts against it | A slow disk sends a group 70 ms away |
| Its slower commits count too | Two starved zones send a group to the third |
| 45 s of rest, and not five minutes | One slow spell keeps a group in the wrong zone for five minutes |

No test shows the allowance for entries on their way in `is_close_behind`, nor the one for distance in a link's trial or in the window's round trips.

## What I got wrong

- **The quickest round trip is not robust.** One sample across a jump of a clock made 70 ms look like 10, and the zone then looked slow for as long as that was remembered. A figure now counts once four windows in a row have had it.
- **I numbered the operator's orders by the map's epoch.** Repeating a new cluster's list then changed nothing, and forgave nothing. They are counted now.
- **Elections needed the distance too.** Their timers were shorter than one round trip, so followers raced, and five groups took 500 to 770 ms after one cut.
- **So did the trial of a link.** It demanded an answer within a quarter of the leader's lag, which no distant link could give. A congested leader then stayed for 1.3 s or more.
- **A client's timestamps stayed with whichever node had answered a search.** They now follow the leaders to a better zone.
- **Adding the distance once was too little.** Where every node was starved, groups drifted from a to b and c, since a leader loses more time than an idle follower.
  That was the fourth run above. In the same minutes, a check that a far zone leads nothing failed once, with one shard of 12 there. A far zone's slower commits now count too. That stops only the step from a to c, and only up to a loss of 87%.

## Seeds

The `regions` shape judges P4 with its 2 s. Its check that a shard has a leader within 0.7 s allows three round trips more, and an inspection one.
Of 3,000 seeds from 2,000,000 four fail, and of the first 710 from 1,000,000 five did. None of them broke a promise.

| Seeds | What happens, 70 ms apart |
|---|---|
| 1000115, 1000377, 1000709, 2002892 | A congested leader is replaced later than that check allows, since its follower first tries its own link |
| 2002974 | So is one that loses large packets, after 1.0 s. A long link is given four round trips before it is tested |
| 1000404, 2000313, 2001974 | A `lock_first` takes 2.0 to 3.5 s, where the check allows 2. Its client is not with the leaders, and it tries group after group, or first has to find a way round two nodes |
| 1000451 | All three folders of a new shard were copied, one before its replica was born, and it waits for an operator. The simulator expects it not to. The zones seem to have no part in that |

## Open

- At 70 ms such a failover takes about a second. Two of them in a row, just as a lease ends, would not fit into P4's 2 s. No seed has had both.
- Groups still drift to a worse zone where all nodes are starved alike, and return only after their rests.
- A client that is cut off from a node finds that out for each shard in turn. From a distance that takes a second each.
- In a large cluster a node has one request to the oracle on its way at a time, which should add half a round trip to a timestamp. That is not measured.

## The rules as built

A zone's *rank* is its place in the list. The zones that are left out come last. Its *distance* is the quickest round trip with any of its nodes in the last five to ten minutes.

| | With a list |
|---|---|
| Replicas | Each group gets one in each of the three best zones, and they [move](../docs/growing.md#where-replicas-and-leaders-go) there if need be. A fourth zone gets none. |
| Leaders | A group goes to a follower of a better rank once that has kept up for 1.5 s. It never goes to a worse rank to even the counts. |
| Elections | The better rank stands first, unless its node is slow or rests. Any replica can still win. |
| A slow leader | Distance does not count as [delay](../docs/replication.md#who-leads). But a follower of a worse rank adds its distance to its own, and as much as its commits would take longer. It gets a group for a queue only once calls wait 0.1 s. |
| A node that has failed as a leader | It keeps groups out of its zone for 45 s, or for a minute after a queue. Each further failure doubles that. One outage costs no time, and repeating `lead-from` forgives all earlier failures. |
| A zone that is away past `--dead-after` | Its replicas are rebuilt in the worst zone that is left, so that commits still cross regions. They move back when it returns. |
