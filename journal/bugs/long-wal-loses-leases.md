# A restart loses every lease once the WAL is long

**Fixed. Found by** an independent tester (a model), on real processes of 0.5.0.

One node was down while 2.8 GB were written. The other two were killed, and started 2 s later. They took 3.2 to 4.7 s to start, and all 12 live holders lost their leases.
With logs of 0.3 GB they took 0.1 s, and none was lost. It fits the 404 leases that [the fleet](../fleet-8.md) lost in a restart after a zone's absence.

**Cause.** A node read its whole WAL and opened its stores before it served any socket, and the WAL grows while a peer is away.
The simulator missed it because a node starts there in no time, and `chaos` because its logs are short.

**Fix.** A thread serves the sockets during the start (`server/src/start.rs`). The WAL's last segment says who the node is, and the marker's file has its lease clocks.
That is enough to answer a heartbeat as a replica without a leader does, and each replica later gets those notes with their times of arrival. Peers and all other callers wait for their hello, as before.

| Option | Result |
|---|---|
| Buffer heartbeats, and answer none | Not enough, by the code. A heartbeat buys one interval past the clock value that it echoes, so without answers a lease gains one interval |
| Answer, and keep nothing | The coordinator's later heartbeats prove what was noted. But one of those must then reach a new leader within its grace of 1.5 s, just when the nodes are busiest |
| Read the WAL sooner | It moves the limit, and a slow disk or a large lock table passes it again |
| **Answer, and keep the last two of each coordinator** | Chosen. No format changes |

The answer needs no proof of the disk, since it renews nothing. A lease still counts from the heartbeat's arrival, so P4 and P6 stand.

**What I got wrong.** A hello that came before the last segment had been read stayed unanswered, until its caller dialled again. The tester's script still lost one lease of 12.
With that fixed it lost none, in one run whose starts took 6.1 and 6.5 s.

**Where a start's time goes.** The WAL is written past the page cache, so a start reads it from the disk. A script read 48 cold files of 8 MiB three times, on a busy machine.

| Reading 400 MB | Seconds | Of those, computing |
|---|---|---|
| One file after another | 0.42 to 0.54 | 0.21 to 0.26 |
| With four threads | 0.28 to 0.38 | 0.23 to 0.28 |
| From the page cache | 0.23 to 0.24 | |

So a start now reads four segments ahead. **That has shown no gain in the node itself:** the script's starts took about 6 s before and after, on a machine with several times more work than cores. A disk at its limit of bytes a second gains nothing.
Nor does a start explain a slow recovery under load. On 66 nodes every shard served 3 s after a kill of all, and no lease was lost. But commits ran at half their rate for 5 s, and the cluster was whole only after 19 s. It had also [begun needless moves](../parting-twins.md#more-rules-for-copies).

**What is left.** Heartbeats are not heard while the process is down, or before it has read one segment of 8 MiB. A machine that has booted has no lease clock, so its notes prove nothing until it hears a peer.

**Tests.** `live_leases_outlast_a_start_in_which_only_heartbeats_are_answered_and_a_silent_one_does_not` on real processes, and `a_lease_counts_from_when_its_last_heartbeat_reached_a_starting_node`.
