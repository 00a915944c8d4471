# What chaos and the checker found

The checker and the load were written from the promises, the users' documents and the signatures of the client and of
the local cluster. The protocol's, the store's and the server's source was never opened, so each cause below was first
a guess from the history and the nodes' logs, and then confirmed by whoever fixed it.

## Bugs in the product

All three need a link between two nodes to be cut while the third sees both. No run showed a lost commit, two outcomes,
a wrong read, two holders or a zombie.

| Seeds | Seen as | Cause | Fix |
|---|---|---|---|
| 12 | `late_handoff`: a dead client's secondary lock was still there after lease + 2 s, two seconds after its primary had logged the expiry. | Watches that nobody waited for went only straight to the other shard's leader, never through the third node. | d7d8829 |
| 1006, 1008 | `late_handoff`: even a no-wait lock on a free row hung until the cut healed, about 4 s. | A shard's leader could not get timestamps from a meta leader across the cut. | 6814ddb |
| 2035 | `lost_live_lock`: a commit failed as expired although its client reached a follower all along. | The commit had given up waiting for a row and stopped renewing. Its rollback could not get through, and it reported the expiry that followed. | bbce1d2 |

My first diagnosis of seed 2035 was wrong: I blamed the relay of heartbeats, because three leases had run out without
one renewal. Ten direct tests of that relay all passed. The three transactions had something else in common: each had
just timed out on a lock. A test with a blocked commit then failed at once. It is `check_cuts.rs`, and passes since the
fix. The first two fixes were checked by about 30 minutes of runs with only cuts, kills and pauses on three nodes.

## Mistakes in the checker and the harness

| Mistake | How it showed | Fix |
|---|---|---|
| A transaction begun with `start_now` was taken to start at its first lock. | A false `stale_snapshot` in the very first run. | `begin` records `start_now` (7e1d23a). |
| An unknown commit was placed only above its own start, so its lost update went unseen. | A unit test. | It also lies above each version that a read shows it to have replaced. |
| A delete with an unknown outcome excused every later absence of its row. | Altering one row of a real history to its previous version: 24 of 25 were caught. | A locked delete cannot follow a rival's commit (b6f355d). That did not catch the 25th, so the load now takes a token for every commit that deletes (dd489b9). A blind delete whose verdict nobody learns still excuses. |
| Lost disks left almost no span in which P4 and P5 could be judged. | The counts of judged cases: seed 1007 had no holder beyond its lease. | The first half of a run keeps a majority (201030c). |
| Long lock waits idled the load behind dead holders. | 200 transactions a second. | Shorter waits: about 450. |
| A run could end between draining a node and removing it, and then call the cluster unhealthy. | Seed 4000. | The replacement is finished first. |

In the same real history, 25 of 25 commits that were altered into rollbacks were caught.

## Design

**Timestamps, not a search.** The store tells each reader its start timestamp and each writer its commit timestamp, so
the checker rebuilds every row's versions and looks each read up. A search for some order that explains the reads would
trust the store less, but could not judge readers that abort as sharply, nor finish a million transactions. A wrong
timestamp cannot hide: it contradicts a read, or the order of acknowledgements. I built only this design.

**Rows of one's own.** On a contended row somebody else may always be the holder, so a late handoff cannot be proved
there. The load therefore also locks rows that nobody else wants, and a healthy client asks for them when their holder
falls silent: some in line at once, and some without waiting at the deadline, which is what found seed 12.

**Conditions from the faults alone.** The checker does not know where a shard lives, so a majority counts only if every
three nodes have one. That judges less on five nodes than it could, but needs nothing from the store.

**A busy machine is a fault too.** The runs shared 18 to 32 cores at a load of 40 to 85. Limits were never widened for
that. Stalls of a coordinator and of the disk are measured and recorded as faults, and the rest is judged as it is.

## A full disk

`check_disks.rs` limits a node's file size, which needs no privileges. Once, by hand, a node also ran on a 300 MB tmpfs
that was filled under load. It stopped with "No space left on device", stopped again when restarted, rejoined once there
was room, and then served with another node killed. The history of 9,394 transactions had no violation.

## Runs

327 runs on new seeds, nearly all of 60 s, several at a time. The five that failed are named above. The last 69, up to
eight at a time, ran on 392ce0f (55) and 9c59308 (14) with no violation: 69 minutes, 1.46 million transactions, 6,972
handoffs (at worst 840 ms after the lease), 1,257 holders beyond their lease and 1,256 late commits. Only those 14 had
the fix 895dca3.

## On the last commit

64 runs of 60 s on `95aa859`, eight at a time, recorded 1.37 million transactions. No history had a violation. Two runs (seeds 9153
and 9852) still exited with a failure, because a process ended unasked: a node and a coordinator, each stopped by SIGSTOP at the
moment when the shell that had started the runs in the background exited. Before that, 66 runs on a build of `7dc134f` were clean.

The cause is confirmed. A job-control shell started `chaos --secs 15 --seed 9153 --faults pause` in the background, and the launcher
exited as soon as a child was stopped. That orphans the process group.

| Build | Runs | Ended with "node1 ended unasked (SIGHUP)" |
|---|---|---|
| ec31f7d | 4 | 4 |
| The same under `nohup` | 1 | 0 |
| Each child in a process group of its own (27c8ac8) | 3 | 0 |

I had expected the whole group to get the signal, and `chaos` to die with it. On this machine only the stopped process died, and I
did not find out why. A group of one whose parent lives is never orphaned, so the fix holds either way. The coordinator's
"status 1" was most likely SIGHUP too: the incident printed the raw wait status. It now names the signal.

16 runs of 60 s on `f20b4dd` (seeds 81000 to 81015, four at a time) then recorded 510,000 transactions, with no violation and no incident.
