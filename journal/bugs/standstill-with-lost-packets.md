# A standstill in which packets were lost ended leases early

**Found by** an independent check of the core. All three nodes were stopped, and their packets dropped, for 3.4 s of a 5 s lease. Three or four of ten live holders expired, where 4 s are promised.
With 3.0 s none did, nor when only the processes were stopped.

**Cause.** The heartbeats waited in TCP's back-off, and then in that of a new connection's first packet. The simulator has neither.

**Fix.** The coordinator says when its heartbeats are *pressed*: a shard is silent, and a lease there has under three intervals left. Such a heartbeat leaves a connection whose data has timed out twice in a row,
which Linux tells, and takes a new one. That is asked for anew every 50 ms, and dialled once more if it times out.

**Measured** on real processes in a network namespace, with `nft` and `SIGSTOP`. Each figure is one run on a busy machine, and counts the live holders of ten that expired.

| Lease | Standstills | Before | After |
|---|---|---|---|
| 2 s | 1.25, 1.45 and 1.55 s | 0, 1 and 2 | 0 |
| 5 s | 3.0, 3.4, 3.7 and 3.9 s | 0, 4, 7 and 8 | 0 |
| 10 s | 8.0, 8.5 and 8.9 s | 0, 3 and 8 | 0 |

**Rejected.** A new connection whenever answers are late: a shard that is only slow would get a handshake from every coordinator, and its answers would be thrown away. A shorter `TCP_USER_TIMEOUT`
would break slow links at all times.

**Tests.** `heartbeats_are_pressed_only_while_an_unanswered_lease_runs_out`, `a_pressed_heartbeat_takes_a_new_connection_after_lost_packets`, which drops packets with a socket filter, and
`a_pressed_dial_does_not_wait_for_tcp_to_repeat_a_lost_first_packet`.

**Cost.** For the last three intervals of a lease, and a little longer, a cut-off client sends 20 more packets a second to each replica, and has up to two more sockets for each. A round trip of over 0.1 s gains only the new connection, and
a client on another system than Linux only the quick requests. The client needs `libc`.
