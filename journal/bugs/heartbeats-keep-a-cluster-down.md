# Forwarded heartbeats kept a restarted cluster down

**Found by** an independent tester (a model), on real processes of 0.5.0.

150,000 idle transactions took 2 Mbit/s of each node's 8. After a restart of all nodes the links stayed full, and no write succeeded for the minute that was watched. No lease was lost.
It took links of under five or six times the usual traffic. 0.4.1 does the same, and [a hot row's stall](notes-fill-a-narrow-link.md) is its mild form.

**Cause.** While commits were late, each heartbeat went to three replicas, and each of those forwarded it to the others. The copies shared a lane with Raft's heartbeats and votes. And each copy was logged as a renewal of its own.

**Fix.** From format 9 a replica [sends its notes to one peer, a confirmed batch at a time](../one-batch-of-notes.md). A leader logs each heartbeat once. Until it is finalized, a cluster has only that second part.

**Why the seeds missed it.** Their coordinators have a few transactions each, so heartbeats fill no link.

**Tests.** `a_shard_comes_back_from_a_restart_on_links_that_its_heartbeats_fit` and `a_heartbeat_that_comes_through_every_replica_with_its_proof_is_logged_once`.
