# 500 machines and 2 TB

**The question.** Does a cluster of hundreds of small storage machines serve after `init`, after a power cut of every node and through the loss of its meta leader, with 2 TB and the sale night?
One machine cannot answer it: 603 nodes on 20 machines served even with the build that [never did on 1,000](fleet-3.md#1000-machines-the-cluster-never-served).

I asked for 1,000 machines, and no more than 500 could be had. **So 1,000 have still never served.**

## The rehearsal

34 machines of one core, with 6 shards. A shard loaded 25 MB of values a second. At 750 transactions a second for each shard, the checkout's p50 / p99 were 45 / 127 ms and nobody was refused, while a node of
2.5 GB was rebuilt in 59 s. All served 1.5 s after a power cut.

## The run

420 storage machines of two cores, for 140 shards. One core would not do, since 453 of those had refused 7% at 90,000 a second. The meta group had 3 machines of four cores, and the 400 coordinators had 76.
Nodes had `--memory-mib 2048 --copy-rate-mib 128`, and no TLS. The build was 00494f36, with 4048dd9f and the benchmark's bulk loading. It was one run, of 337 core-hours.

| | Target | Result |
|---|---|---|
| Serving after `init` | 30 s | 1.8 s |
| Serving after a power cut of every machine, with 2 TB | 30 s | 3.5 s after the first node was started |
| The meta leader is killed | 1 s | A successor led after about 0.1 s. The p50 did not move, and nobody was refused for 2 s |
| Loading | 2 TB | 6.1 billion rows, 2.0 TB of keys and values and 2.29 TB in each copy's files, in 396 s |
| Sale night at 150,000 a second, for 65 s | | 59 / **667** ms. **1,972 of 9.8 million were refused.** The audit of 51 million rows passed |
| A node of 16 GB is wiped in that night | | Rebuilt in 138 s |
| A storm of 20,000 locks in that night | 7 s | Free after 5.25 s |
| `heartbeats`, 8 s | | 150,000 open. Payments kept 93% of their rate, at 1.11 times the p99 |
| `zombie`; and 40 coordinators paused in the night | No commit | None |
| Live leases lost | None | None |

The files were on the machines' root disks, which keep unsynced writes through a power cut. So that row times the recovery, with the markers gone as after a reboot, and says nothing of durability.
The meta leader's process was killed, so its peers got a reset. A silent loss takes [0.28 s in the simulator](strangers.md). The past orders were not audited.

| In the night: median machine, and the worst | Cores used | Of which the node | Lost to the host | Packets a second |
|---|---|---|---|---|
| Storage | 0.84, 1.35 | 0.29, 0.77 | 9%, 60% | 6,600, 16,800 |
| The meta leader | 1.8 | 0.31 | 6% | 23,100 |
| Coordinators | 1.8, 2.4 | | 11%, 54% | 25,200, 31,500 |

The meta group is not the limit at this size. A tenth of the machines lost 30% or more of their time to their hosts, and the tail is probably theirs: the median coordinators' machine had a p99 of 202 ms, and the worst 2,802.
One leader changed in the night and 16 while loading and warming up, none as slow. So a starved leader still refuses rather than gives way.

## What it found

**A low disk turned a follower's stall of one second into a snapshot.** The disks had 9 GB free, which counts as low, and a low disk kept no log for absent peers. Shard 110's leader was held up and replaced.
Its successor trimmed the log at once, and had to send it 16 GB, which did not fit beside its store. After 2.5 minutes it deleted that store, as it should, and began again. The shard had two good replicas all that while.
Saving 128 MiB cost 16 GB. A low disk now keeps that log for as long as it is no more than a sixteenth of what is free.

**A bulk load outruns a starved follower.** Shard 59's fell more than 4 GiB behind twice, and took a snapshot each time. A majority sets a load's pace. I left that, since waiting for the slowest replica would let one sick machine hold up a restore.
