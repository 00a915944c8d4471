# A restart loses every lease once the WAL is long

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

One node was down while 2.8 GB were written. The other two were killed, and started 2 s later. They took 3.2 to 4.7 s to start, and all 12 live holders lost their leases.
With logs of 0.3 GB they took 0.1 s, and none was lost. It fits the 404 leases that [the fleet](../fleet-8.md) lost in a restart after a zone's absence.

**Cause.** Only read. A node reads its whole WAL before it serves any socket (`server/src/command/node.rs`), and the WAL grows while a peer is away.

**A possible fix.** Buffer heartbeats while the log is read.

**Test.** `known_issues.a_node_answers_while_it_reads_its_wal`.
