# A cost for work in the simulator

## The problem

On real machines a lost zone refused buyers although the cluster had capacity to spare, because leaders landed on starved nodes and stayed there. The simulator could not show that.
A round took no time, however much it did. A sick node only stood still at times, and then worked off any backlog in an instant. The wait that admission control reads was a constant for each sickness.

## Options

| Option | Verdict |
|---|---|
| Limit a machine's packets, as the crowds do | It has a queue, but in the network. The node's own measures of its wait and its hold-ups see nothing. |
| Charge the real processor time of the simulator's thread | A seed would no longer replay. |
| Move the node's clock on within a round | The node would act at times that the world has not reached, and the checks of leases compare the two. |
| Run the round at once, count what it did, and hold its messages, its sync and the next round for that long | Chosen. It is what a thread does that reads its clock and is then preempted. |

The costs are counted outside the node: packets, calls, and the lookups, log bytes and rows that reach the simulated disk. So the node's queues can be rebuilt without changing the bench, a refusal is cheap because it looks nothing up, and a follower that puts off applying gains by it.

A real night has a million transactions, which would take a quarter of an hour. So one stands for 60, and all that grows with the rate costs 60 times as much. Heartbeats and timers keep their real costs and times.
The price is that a round holds fewer transactions, and a checkout takes about 10 / 20 ms where the real one takes about 8 / 15.

## Does it show the real thing?

Six nodes in three zones, 12 shards and 30,000 a second, before any change to placement. The costs were set from profiles of a leader's thread, and not fitted to these scenes. The simulated nights last half as long.

| Scene | Real processes | Simulated |
|---|---|---|
| No fault | None refused | None refused, no change of leader, each thread 45% busy |
| A node runs for 6 ms in 20 | Up to 0.02% refused, and the slowest checkout 1.6 s or more | 2% refused, and 2.9 s. The node gives its shards away, takes them back 3 s later, and is overrun again. |
| A zone is silent | None refused, and 0.6-1.6 s | None refused, and 0.6 s. The survivors lead 3, 2, 4 and 3 shards. |
| Both | 10-39% refused | 6% refused. The slow node inherits three shards, and keeps them for 5 s. |

So it fails in the same scenes and for the same reasons, though not by the same amounts. It has no cold caches, no cost for a new connection, and one thread for each node. Coordinators' work is still free.

The first draw of seeds took 60-100% of a safe rate and judged only refusals, and 16 of 16 passed on code that is known to fail. It now takes 85-100%, and also fails a checkout of over 1.5 s.
