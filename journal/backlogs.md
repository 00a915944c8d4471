# Backlogs wait, and reads go first

**Problem.** A shard that carried 7,500 transactions a second refused thousands after a change of leader at 5,000. `scripts/failover` shows that on seven cores, and `crowds` in the simulator,
where a new leader that is short of packets refused 1,054 of 6,000.

Four things refused, each by its own clock: the node after 0.6 s of waiting or less, a coordinator after 0.2 s behind a window, its guess from the node's refusals, and its watch on calls that pile up.
An election alone takes 0.4 s, and the new leader is slow until coordinators have moved to its follower.

## The rule

| Design | Why, or why not |
|---|---|
| The old rule with 2 s | What it tolerates sinks while a queue merely stands, so a backlog that drains slowly is refused in the end |
| **It sinks only while the queue grows, or in proportion to what is refused** | Chosen, for the node's lines and the coordinator's gate alike |
| Judge only by the line's length and pace | A new leader's first pace is far too low. It serves as a second signal, at half its value, and shows a flood of six times the capacity after 0.8 s |

Three things that I got wrong:

- A share of all empties the queue, which looked like the end of the overload. At twenty times the capacity the wait swung between 0.1 and 2.1 s for ever. A queue that was cut now stays cut.
- A lease cannot begin from a reading that is older than 2 s, or less for a short lease. Such a call started over at the back of the line. It is now refused.
  Those refusals then held the line at 1.9 s, just under what is tolerated, so they had to count as overload too.
- Behind the window of a leader that had gone, everybody waited at the gate, and no call looked for the next. A `sick` seed found that.

## Reads

A limit on the wait does not protect checkouts, since a reactor that is busy with reads has long rounds, and a checkout crosses several. So while transactions are beginning, a busy round takes one read, and one more for every three of them.
The usual mix needs half of that, so seat maps are not starved after an election.

## What was not deleted

The plan was that coordinators would only obey. Replies now carry the shares, and the guessing and the window's own timers are gone. But no leader sees a queue on a coordinator's own link, where [goodput fell to a quarter](admission.md#a-saturated-network-95cab77) without
`backlog.rs`. So that stays, and ignores waits that a leader says are its own. On the small fleet some coordinators refused for 20 s after a fault, probably because it aimed at a shorter wait than the usual latency. One with few calls now aims at 0.3 s.
Reservations for large calls are still apart from the window. I did not try to join them. The code has grown, not shrunk.

## Planned restarts

A follower that stopped, or became the leader, dropped its coordinators on a leader that could not carry their packets. They now move to the other follower first.
In one pair of runs the worst checkout fell from 717 to 381 ms, and the payments' p99 at a follower's restart from 476 to 106.

## Figures

`scripts/failover --rate 4000 --rivals 2 --down 6`, on tmpfs and seven cores of a machine whose load was about 160. Each node has a third of a core, and cannot carry that rate without its followers' help.
Each cell has the refused transactions, and the worst checkout in ms.

| Scene | Before, one run | After, three runs |
|---|---|---|
| A sale opens | 0; 777 | 0; 667, 604, 840 |
| A zone is isolated | 1,495; 1,405 | 0; 1,157, 1,094, 1,636 |
| A zone loses power | 0; 1,288 | 0; 800, 1,077, 1,189 |
| Planned restarts | 100; 1,025 | 0; 2,089, 731, 934 |
| Ten times the seat maps | 0; 465 | 0; 499, 828, 540 |

The cores' speed varied much with the rest of the machine, so these are no close comparison. The old build's run carried all the seat maps, at a p99 of 89 ms. The new one's each shed 22,000-24,000, at 204-273 ms, which is two to three times the usual.
An earlier run of the new rule carried them all at 93 ms. With whole cores at 6,000 a second, the old build refused 8,795 transactions beside 15,902 seat maps.
Planned restarts miss their 250 ms here.

Two later runs, with two more small changes, met cores that were a quarter to a third slower. They refused 19,184 and 7,011 transactions at the restarts, and the first also 6,195 beside the seat maps. Losing a zone still refused nobody.
The old build ran beside the second, and refused 3,373 at the isolation, 3,847 at the power loss, 5,831 at the restarts and 11,915 beside the seat maps. So restarts 6 s apart are no better than before when a shard has so little to spare. I did not trace them.

## What it costs

A real overload starts worse, since it cannot at first be told from a backlog. With three nodes on one core and `scripts/overload` at 50,000, the refusals' p99 was 1.5-3.5 s for the first 6 s and then 0.2 s, with a median of 1 ms in most seconds.
The old build's was mostly 0.3-0.6 s. It stayed at 2 s throughout until the gates of one node's shards shared what each had found. Goodput was 6,700-11,900 in runs of the last builds, against 5,600 and 7,700, and no lease was lost.
One pair of runs of `scripts/saturate` each gave 2,868 commits a second against 2,654 for `nodes 40 200 13000`, and 1,257 against 1,269 for `clients 20 200 8000`. In the latter both builds were still refusing 10 s after the burst, which was [traced later](bugs/refusals-after-a-burst.md) in the simulator.

A plain checkout pays three bytes in each of a leader's replies, and no message, log entry or allocation. The functions of overload that are not inlined take about 0.3% of a plain night's processor time.
