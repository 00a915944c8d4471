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

**What is left.** Heartbeats are not heard while the process is down, or before it has read one segment of 8 MiB. A machine that has booted has no lease clock, so its notes prove nothing until it hears a peer.

**Tests.** `live_leases_outlast_a_start_in_which_only_heartbeats_are_answered_and_a_silent_one_does_not` on real processes, and `a_lease_counts_from_when_its_last_heartbeat_reached_a_starting_node`.
