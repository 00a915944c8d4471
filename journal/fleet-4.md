# Losing a zone at twice the peak, on 26 machines

## The questions

`scripts/failover` plays every scene on one machine, where a packet is cheap, 400 coordinators share a few cores with other work, and no host takes a machine's time.
The refusals of 0.3.0 were seen on separate machines, whose network is a tunnel on their own cores. Only those can say:

1. At 5,000 transactions a second for each shard, is anybody refused when a zone is isolated or loses power, nodes restart, a sale opens or seat maps flood in?
2. Does a leader still give way with no fault?
3. Does pacing a leader's entries pay where packets are dear?

The smallest cluster that showed the refusals has 12 storage machines of 4 cores in three zones, 3 meta machines of 2, 10 machines of 4 for 400 coordinators, and one to lead the benchmark.

## The runs

`sale-night --rate 20000 --coordinators 400 --hot-buyers 200` on four shards, without TLS. Times are the checkout's, in ms, and a second's p99 goes by when checkouts began.
Every run is listed. None failed its audit or lost a lease, and the slowest handoff took 5.42 s. The hosts were very busy, so no run shows what quiet machines would do.

| Machines, build | Scene | Refused | Each second's p99 |
|---|---|---|---|
| First set, d41cdbe3. One follower lost more time to its host than it got | A sale opens; ten times the seat maps | 0; 0 | Up to 304; up to 284. With no fault 120-260 |
| | A zone isolated for 15 s, twice | 0; 0 | Up to 1,476, and 400-650 until it healed; up to 755 |
| | A zone loses power for 15 s, which leaves a shard only that follower | 722, nearly all seat maps | Up to 2,097 |
| | A planned restart of one zone, which does too; then of another | **12,300**; 0 | Refusals for 22 s; under 200 |
| That machine replaced. Steal up to 29% | A planned restart of a zone; an isolation | 0; 0 | Up to 241; up to 1,117. The worst checkout took 1,565. With no fault 54-450 |
| The same, 0.3.0 | No fault, 25 s | 0 | 62-188 |
| Second set, 3ff061a6. A leader lost 60% of the time that it wanted | 12 s, then 12 s at 40,000 | 0; **60,168** | 225-834 before the jump |
| The same with a second reactor for clients' sockets. Steal had doubled | The same | **16,286**; **109,345** | Refusals |

1. Three isolations of three refused nobody, where 0.3.0 had refused in two of three. The limits on time were missed, and a shard whose only follower is starved still refuses.
2. No leader gave way without cause. On the second set the opposite happened: the starved leader stayed, although one of its followers was well. That is not understood yet.
3. Not run. With Raft rounds of over 5.5 ms, as here, today's rule already leaves the gap that pacing would. The second reactor is undecided, since the hosts changed more than the build did, and is not in the product.

The delay before the 12,300 refusals began to grow 4 s before that restart, at a leader that had 50% steal in the next run. So a starved leader is the likelier cause, and c8786a3c has such a leader step down. The second set shows that this is not enough.
