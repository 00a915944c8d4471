# Forwarded heartbeats keep a restarted cluster down

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

150,000 idle transactions took 2 Mbit/s of each node's 8. After a restart of all nodes the links stayed full, and no write succeeded for the minute that was watched. No lease was lost.
It takes links of under five or six times the usual traffic. 0.4.1 does the same, and [a hot row's stall](notes-fill-a-narrow-link.md) is its mild form.

**Cause.** Counted, not patched. While commits are late, each heartbeat goes to three replicas, and each of those forwards it to the others (`node/src/exec/forwarded.rs`). The copies share a lane with Raft's heartbeats and votes.

**A possible fix.** Forward one copy of the newest heartbeat only, at the pace of the link's echoes, and behind Raft's messages.

**Test.** `a_shard_comes_back_from_a_restart_on_links_that_its_heartbeats_fit`.
