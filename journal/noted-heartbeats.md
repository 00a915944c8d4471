# Noted heartbeats were dropped before any leader had logged them

**Found by** an independent tester of leases. With two replicas down for 15 s the third answered every heartbeat, and the holder was expired when they came back. So was one whose
leader died after 13 s of commits that did not get through. After the first fix, reading showed the same once the notes passed 8 MiB, and a tester of the core showed it by restarting the third replica.

**Cause.** Each note renews only a lease that the one before it kept alive, so losing the oldest breaks the chain. Replicas dropped them after 6 s, then at 8 MiB, and at every restart.

**Fix.** A note stays until the applied log is 3 s past it, and has been for 3 s. The second part is for a leader that follows an outage: its first entries are past every note, and it may die before it logs them.

And the coordinator keeps the chain too. Each `Noted` has the shard's clock, so it can work out for each lease when an unbroken run began and how far that renews, without its own clock. Once the lease is half gone its heartbeats
say so, and a leader accepts the run if the lease still ran at its beginning. A replica therefore keeps only each coordinator's last 10 s, or its last second if that is over 8 MiB.

**Tests.** `p5_one_replica_keeps_a_lease_through_an_outage`, `p5_the_replica_that_keeps_a_lease_restarts`, `p5_replicas_keep_a_lease_in_turn`, `notes_bridge_an_outage_of_any_length`, and against a revival `p6_notes_do_not_bridge_a_silence`.

**Rejected.** Merging notes at the replica. It does not know the lease of a transaction that its log lacks, the lists change from one heartbeat to the next, and a restart would still lose them.

**Cost.** While no leader answers, a heartbeat has up to 28 more bytes for each transaction.

## Over 200,000 transactions

**Found by** reading. If one second of all coordinators' heartbeats for a shard passed 7 MiB, the oldest notes still went, even a coordinator's only one. Its next heartbeat
would make up for that only if it came within the new leader's grace.

**Fix.** A replica borrows what it needs beyond its 8 MiB. A node lends half as much as its locks may take, to all its replicas together. A transaction is charged at least 512 bytes of lock memory,
and takes 192 in two heartbeats to each of three replicas. So that covers as many as a node admits, and heartbeats that list more are still bounded.

**Rejected.** A limit in proportion to the replica's own table, which after a restart can be far behind its log. Packing the lists, which only moves the limit.

**Tests.** `each_coordinators_last_note_is_kept_however_many_transactions_a_shard_has`, `the_notes_of_as_many_transactions_as_a_node_admits_are_kept` and `a_nodes_notes_are_bounded_and_give_their_memory_back`.

**Cost.** That memory, only while such a shard has no leader or its commits are late.
