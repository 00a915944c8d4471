# Seeds that still fail

**Found by** new seeds of the simulator. No fix was tried. A seed replays only on the same code, so its test needs a story once that changes.

| Seeds | What shows | Cause | Expected to fail |
|---|---|---|---|
| `sick` 3600790 | A hold's rows are free 0.4 s late | Probably, the cluster's first election counts as [an outage](grace-after-outage.md), so a failover 1.4 s later gets the long grace | `a_failover_just_after_a_clusters_first_election_delays_no_handoff` |
| `sick` 3602809 | A failover takes 0.73 s | [A congested leader](congested-failovers.md) | |

`sick` 3600872 once made the checker's arithmetic overflow, in `check/leases.rs`. It passes on later code, and the cause was not found.
