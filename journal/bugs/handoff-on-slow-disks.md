# A handoff is late across elections on very slow disks (open)

**Found by** a review of the simulator's excuses. It does not judge P4 across an election on disks that take up to 0.2 s to sync, and P4 has no such condition.

**How it showed.** Without that excuse 5 of 600 `slow` seeds missed P4. In a story whose syncs all take 0.2 s, the primary's leader dies as the lease ends and the row's a second later, and the handoff is up to 0.8 s late.
One story with both failures was on time at 0.14 s a sync. No run had a wrong answer.

**Cause.** [An election, a rollback and a grant are many syncs in a row](../lease-limits.md), and two elections do not fit into 2 s. In the seeds, leaders also gave up their shards because their disks counted as stalled.

## Candidates gave up too soon

**Cause.** A candidate waited 0.1 s after its own vote was on disk, and a voter needs 0.2 s or more. So it stood three times, and a failover took 1.6 s. That counted as [an outage](short-outages.md), whose grace made the handoff late even after one failure.

**Fix.** A candidate whose own vote was slow waits for two of its usual syncs. Nothing changes below 25 ms a sync. A failover on such disks now takes 1.0 s.

**Test.** `a_handoff_is_on_time_although_the_primarys_leader_fails_on_slow_disks`.

**Cost.** On such disks an election that is really lost is repeated 0.35 s later.

## Two failures still do not fit

Over 24 pairs of moments for the two failures, the latest handoff came 2.6 s after the lease, where it had been 3.8 s. Each shard can take this long:

| Step | s |
|---|---|
| The leader dies just before its entry is committed | 0.2 |
| Its silence | 0.3 |
| The candidate's vote, and then the voter's | 0.4 |
| The term's first entry | 0.2 |
| The rollback, or the grant | 0.2 |

With the grace that is 2.8 s for both. Syncing the two votes side by side, and the last two entries as one, would leave 2.0 s, with nothing for messages or for a sync that is already under way.
So no order of these writes keeps the promise, and neither change was made.

## With the votes side by side

[That was built later](votes-thrown-away.md), and `a_handoff_is_on_time_although_both_leaders_fail_on_slow_disks` passes. I swept the two moments again:

| Disks, at 0.2 s a sync | Pairs of moments | Late | The latest handoff, s after the lease |
|---|---|---|---|
| Otherwise idle | 144, around the worst | 5 | 2.08 |
| Busy with others' renewals | 140 | 31 | 2.40 |

On a busy disk a write also waits for the sync that is under way. Beginning the grace with the term's first entry would save 0.2 s, which is not enough there, and would leave noted heartbeats less time. It was not built.

**Test.** `a_handoff_is_on_time_although_both_leaders_fail_on_slow_and_busy_disks` is expected to fail. The seeds now judge P4 on such disks across one change of leader.
