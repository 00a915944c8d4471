# Two disks that a recovery gave up served old data

**Found by** the work on [repair terms](repair-terms.md), which left it as a known issue.

**How it showed.** Both lost disks came back while the good node was down. They elected a leader, said that sold seats were free, and took commits that were lost later.

**Cause.** The two cannot tell the recovery from a cut. Others could, and said nothing. A client even followed a lower term on purpose, by a rule from before terms leapt.

**Fix.** None of these needs a new format.

| Who has seen the recovery | What it does |
|---|---|
| Another node | It remembers each group's highest term, and after a restart finds it in its shards' fences. It answers a leader from before a leap with that term, and the leader resigns. |
| A client or gateway | It ignores a reply from before a leap that it has seen |
| Anybody with a later timestamp | Calls and messages carry it. An oracle that is half a week behind it issues nothing, so no new leader of a shard serves. |

Marking such a disk as bad was rejected on paper. If a wrong clock has given the later recovery the lower term, each of its leaders would rejoin and be marked again, with no way out.

**Cost.** One number for each group in each node. A timestamp from far ahead now stops the oracle until its holders and all nodes have stopped, where it used to turn timestamps back.

**Second fix.** The two still served if they heard nobody who remembered the recovery, as when all three nodes of a small cluster and all its clients had restarted. Nor was a leader stopped before the answer to its announcement arrived.
From format 8 on [the map lists every recovery](../listed-recoveries.md), and one of the meta group gives the cluster a new name, which clients keep in their settings.

**What is left.** A client without that name that hears only the two. Their disks and their inputs are then just those of a run in which the good node died and nobody recovered, and in that run they must serve. So no fix exists.

A tester then found three gaps: [late nodes](given-up-disks-and-late-nodes.md), [the oracle](given-up-oracle-advanced.md) and [the advice](advice-for-a-stopped-oracle.md).

**Tests.** `raft_nodes/given_up.rs`, and `no_answer_counts_from_before_an_unsafe_recovery_that_it_has_seen`. For the second fix: `two_disks_that_were_given_up_are_no_majority_together`, `raft_nodes/listed.rs`, `cli_cluster_name.rs`, the seeds of the shape `returning` and `chaos --give-up-disks`.
