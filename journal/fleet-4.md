# Losing a zone at twice the peak, on 26 machines

## The questions

`scripts/failover` plays every scene on one machine, where a packet is cheap, 400 coordinators share a few cores with other work, and no host takes a machine's time.
The refusals of 0.3.0 were seen on separate machines, whose network is a tunnel on their own cores. Only those can say:

1. At 5,000 transactions a second for each shard, is anybody refused when a zone is isolated or loses power, nodes restart, a sale opens or seat maps flood in?
2. Does a leader still give way with no fault?
3. Does pacing a leader's entries pay where packets are dear?

The smallest cluster that showed the refusals has 12 storage machines of 4 cores in three zones, 3 meta machines of 2, 10 machines of 4 for 400 coordinators, and one to lead the benchmark.
