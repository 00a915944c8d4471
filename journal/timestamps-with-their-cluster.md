# A restored cluster takes a timestamp only together with its cluster

**Problem.** [Two attempts](bugs/timestamp-of-a-lost-cluster.md) to tell a cluster's timestamps by their numbers [left a wrong answer](bugs/old-timestamp-passes.md). The old cluster may go on issuing, so no number is safe.
The manual's scan-then-watch passes a bare number, and had to keep working.

| How to name the cluster | Verdict |
|---|---|
| A wider timestamp type | It breaks every program, also on clusters that were never restored |
| Let `at` take a cursor, and give snapshots one | A commit returns only a number. A lost name begins anew at a timestamp and not at a cursor, on purpose. And a gateway of 0.5.0 would read an unknown kind of `at` as the present |
| **An optional `cluster` beside the number** | Chosen. A gateway of 0.5.0 ignores it, and then a restored cluster refuses the number. The shell writes `TIMESTAMP@CLUSTER` |

| Who adds it to a bare number | Verdict |
|---|---|
| The gateway, for any snapshot that it has open | No thin client would change. But a watch may go to another gateway, and one application's snapshot would vouch for another's saved number |
| The meta group, for a named snapshot, as 0.5.0 did | The same doubt. `leasehold snapshot` prints the cluster instead |
| The client, for its last thousand snapshots | It would cover one that has just been closed. But a busy program would fail now and then |
| The client, for open transactions too | With thousands open, a saved number would often meet one |
| **The client, for its own open snapshots** | Chosen. It sends the cluster that gave it the snapshot, so one that has outlived its cluster is refused too |

**Is it restored?** An idle client's map is old, so it asks the meta group. It does not ask about the number itself, for which a leader of 0.5.0 may vouch. It asks about zero, which leaders of both builds refuse exactly if there has been a restore.
So a new client is safe before `finalize`, whoever leads, and no format changes. An old client is safe once the meta group's leader is new, since that vouches for nothing.

**The error** is `too_old`, as before, and its text says what to pass. A new variant in Rust would have let the text be exact, but programs that rebuild their copy at `TooOld` would have stopped doing so.

**The leap stays.** Nothing rests on it now, but applications that keep the write with the highest `commit_ts` want timestamps to rise across a restore.

**What it cannot see.** Until its restore begins, a new cluster knows of no other, and takes any number that it has issued.
And a program that has a snapshot open at exactly the number that it has saved elsewhere gets that snapshot's meaning.
