# Failovers behind a congested link were late, or came twice

The three cases that this leaves open have since been fixed, by [one owner of health](../one-owner-of-health.md) and by [changes to the coordinator](../changes-of-leader-under-load.md).

**Found by** the `sick` seeds 93027513, 93038958 and 120011152, which missed the 0.7 s for a failover, and by the [fifth check](../final-check.md#findings-of-the-fifth-check), which saw handoffs up to 4.13 s after the lease.

I throttled one of three nodes, with 24 shards under `bench sale-night`, to between 200 kbit/s and 8 Mbit/s behind a queue of 300 ms, and stopped holders of 2 s leases throughout. The logs showed the second and third cause.

| Cause | Fix | Test |
|---|---|---|
| A complaint had to last 100 ms after crossing the queue, so that a stall deposes nobody | 25 ms do while the follower's own round trips with the leader are late too, which after a stall they are not | The first two seeds, on the code that failed them |
| A slow leader gave four shards to the throttled node, 2.3 s after that had lost its own. Only the replicas that had led were resting | A node that loses a shard through its links tells all its reactors, and for a minute gets none from a leader that is only slow | `p4_a_slow_leader_does_not_hand_its_shard_to_a_congested_node` |
| That node was then deposed, stood again at once and won with its longer log. It gave way only if it was complaining at that instant | It gives way if it has complained in the last 0.6 s | `a_leader_that_is_deposed_in_a_lull_gives_way` |

**Measured.** On a machine at a load of 50 to 110, 16 such runs afterwards had 828 handoffs, the latest 1.45 s after the lease. 16 runs with only the first fix had none late either, the latest at 1.55 s. So the late handoffs of the fifth check were
not reproduced, and these runs do not show that they are gone. Nor did eight runs of `scripts/starved`, five of them on one core beside ten busy loops: of 1,354 handoffs the latest came 1.05 s after the lease.
In one of those five the benchmark, which shared that core, [lost 12,717 leases](starved-coordinators.md).

**Failed attempt.** At first the minute held for transfers that even the load too. A node then got its shard back a minute after its link was repaired, and a story allows 3 s. So such a transfer can still go to a narrow link, once for each shard.

**Left.** Seed 120011152 still fails on that code. One message waited 150 ms, from which the simulator counts, and the leader then served with round trips of about 0.1 s for another 0.3 s. It was replaced 0.46 s after its queue had filled for good. Of 4,000 new `sick` seeds one missed the 0.7 s, by 20 ms: its leader also lost large packets.

**Read rounds put off an election.** Of the next 10,000 `sick` seeds one missed the 0.7 s: 101569, by 80 ms. Its leader lost large packets, and was already in doubt when a jammed connection was replaced. Two read rounds were small
enough to get through, the first ended its doubt, and the second restarted the followers' timers. Read rounds now restart none, since heartbeats are padded to test the link and these are not.
The test is `a_leader_that_gets_only_its_read_rounds_through_is_replaced`.

**Cost.** A slow leader stays for up to a minute if its only quick follower has just been cut off or congested.

**Still left.** The `sick` seed 200203 missed the 0.7 s by 70 ms. Its leader's queue grew to 0.15 s, from which the simulator counts, drained, and filled for good 0.25 s later. The leader was replaced 0.52 s after that.
No story shows it, since a story's second congestion counts as a second failure.

**A rejoining replica.** The `small` seed 770260 had no leader for 0.3 s after a congested one stepped down, while a replica was being rebuilt. If that replica's later term deposes the leader, the others waited out their timeouts.
A leader that is deposed, knows no successor and may not stand now tells them that it has resigned. The test is `a_rejoining_replica_costs_no_election_timeout_after_congestion`.

**A follower whose disk has just stalled.** Of 8,000 new `sick` seeds one failed, 5405592, whose congested leader stayed for 2.7 s. A replica is unfit for 2 s after a stall. The leader could not tell it from one that is being rebuilt, which votes for no shorter log than the leader's.
So it named no successor that lacked its last entries. Now a follower's answer to a heartbeat also says whether it would vote at once. That costs a byte in each answer, and changes the nodes' wire format.
The test is `a_congested_leader_is_replaced_although_a_followers_disk_has_just_stalled`. In stories that vary the stall's time and the load, the latest failover went from 2.4 s after the stall to 0.72 s.

| Seeds | Failed, before and after | Elections, before and after |
|---|---|---|
| 8,000 `sick` | 2, 1 (93002153 in both) | 95,028, 94,874 |
| 3,000 `slow` | 0, 0 | 49,578, 49,511 |
| 4,000 `sick` in which each sickness is congestion, with a stall of a peer | 0, 0 | 49,184, 49,529 |

On real processes an independent check could measure no gain. In about 114 trials of each build on a busy machine, the median gap in writes was 0.75 s against 0.8 s before, and the worst 2.47 s against 1.97 s. The cause of those was not found. The change was kept, since it can only make a leader name a successor sooner, and the log of the worst trial shows no takeover that failed.
With stalls of each follower in turn, the worst of 12 was 3.6 s against 1.8 s. Elections were no more frequent, and no handoff was late.
With a wiped follower, writes stopped for up to the whole 7 s of congestion in both builds, and 5 handoffs in 12 trials were late, against 4.

**Both followers' disks have just stalled (open).** Neither is fit, so neither is named or stands, for up to 2.4 s. `a_congested_leader_is_replaced_although_both_followers_disks_have_just_stalled` is expected to fail.
Letting them stand was not tried. Followers that have both been paused can look the same, and their lateness would then depose a sound leader.

**Other seeds.** Before this fix, three of 3,000 further `sick` seeds failed. In 91001767 a handoff was late while the congested leader was sending a snapshot, which is the cost of [another fix](congested-rebuild.md).
It passes now, as does 91000151, but perhaps only because the run differs. 91002330 missed the time for a failover and still fails, and in 93002153 a call waits for 2.6 s. Both are open, and no fix was tried.
In the first, leadership is handed to a node whose link has just become congested, and `a_congested_node_that_is_handed_a_shard_is_replaced_on_time` is expected to fail.
That test is now a script, in which the node's entries are lost and the shard has no leader for 311 ms, where a transfer may take 300. In the seed it was 0.8 s.
In the second, a coordinator reaches only one follower, and its congested leader is replaced 1.8 s into the commit. `a_commit_through_a_follower_is_on_time_beside_a_congested_leader` is expected to fail.
