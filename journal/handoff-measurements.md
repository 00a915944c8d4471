# Measuring the handoff

All on one 32-core virtual machine over loopback, with a 5 s lease. "Quiet" means that nothing else ran. "Shared" means
14 cores of a machine whose other cores and disk were busy, and "busy" that the cores were shared too.

## The first results

[docs/performance.md](../docs/performance.md#the-handoff) has the current ones.

| Case | Command | Result |
|---|---|---|
| Dead holder, leaders killed, paused, isolated or deafened: 16 trials of 12 moments | `handoff --case dead-holder` | Worst 5,505 and 5,771 ms in two busy runs |
| Holder killed, paused or cut off | `--case cut-holder` | 5,008 ms; 5,997 ms when only replies are dropped (shared) |
| Live holder: 8 leader kills, a meta outage, 20,000 clients, one follower | `--case live-holder` | 50 of 50 committed after 64 s, twice |
| 2,000 dead waiters; 4,000 unasked-for locks | `--case dead-waiters,unasked` | 4,995 ms; 5,043 ms (shared) |
| Reader behind a dead prewrite | `--case reader` | 22-23 ms (quiet, 3 runs) |
| 3,000 waiters on a sold seat | `--case seat` | 17-22 ms (quiet); a released seat went to the first |
| Hot row, 20 to 3,000 waiters | `--case hot-row` | 994-1,227/s; the slowest queue at 0.98-1.04 of the shortest (quiet). One busy run gave 0.77 |
| Deadlock | `--case deadlock` | 320-334 ms (quiet) |
| Storm, 60 shards | `storm --secs 7 --clients 512` | Free in 5,058-5,098 ms, one verdict each, bystanders' p99 0.93-1.30 of usual (quiet) |
| Zombies, 144 cases | `zombie` | No commit, twice |
| Heartbeats, 60 shards | `heartbeats` | No lease lost, 22,700-23,900 messages and 10 entries a second. Throughput: see below |

## Messages to the primaries grew with the waiters

A watch with a waiter behind it was repeated every 250 ms, and others every second. With 5,000 transactions, each
waiter moves another pair of shards to the fast rate.

| Design | 50 waiters | 500 | 5,000 |
|---|---|---|---|
| Two rates | 18,973 | 36,371 | 107,091 |
| Two rates, the fast one only after a whole lease (not committed) | 38,914 | 52,832 | 117,004 |
| One rate of 500 ms, only after a whole lease (fd24dd5) | 63,434 | 64,162 | 68,298 |

One run each, and the first row was cut at an earlier point of the lease. The second row was my first guess. It failed
because the storm's locks are nearly a lease old by the time of the cut. The third costs more when few wait, but is
flat, and is less code. The bound on freeing a lock is the same whether or not anybody waits, so one rate is enough.

## What a heartbeat costs

24,000 heartbeats a second cost the three nodes 1.0 core. The profile was mostly waking the receiver: each shard's
heartbeat and answer was a packet of its own. Coordinators now beat for all shards together (4eef241), and a node logs
all its shards' renewals at the same moment (192022d). That leaves 0.27 cores (quiet). A sweep over all transactions
ten times a second took another 2% of a loop, and now runs twice a second (dfb5253).

Payments at saturation beside it kept 0.79, 0.82 and 0.85 of their rate (quiet, bc7bb8b, 8 s phases). A later run
showed that this overstates the cost: 27,117/s before, 19,681 during and 19,804 after. A new store is faster until it
has flushed. With 33 s of warm-up and 12 s phases the ratios were 0.91, 1.07 and 0.98, and those of the p99
1.12, 0.99 and 0.90 (shared), which is too noisy to
say that 95% is met. The profile puts the cost at a little under a tenth of a saturated loop, mostly cache misses: each
replica looks up each transaction once a second.

### Taking the cache misses out

Profiles of the same payments with and without the open transactions showed two costs, and I had expected only the first.

| Cost | What was done |
|---|---|
| Each renewal looked its transaction up in a table of 200-byte entries: three times at the leader, and once at each follower | Renewed deadlines moved to a table of their own, by coordinator, so a heartbeat's six transactions share a few cache lines. The leader's second look went (9d4987a). |
| The *payments* missed the cache. Alone they use tables of a few dozen entries. Beside 2,500 open transactions a shard, each insert lands on a cold line. After the first change this was the larger cost, about 2% of all cores against 0.7% | Holders are boxed, which makes that table an eighth of the size (ab5a010) |
| The sweep for unwatched locks walked every transaction twice a second | It runs only once a guest's lease may end (ab5a010) |

The plan had been one deadline for each coordinator and shard, with a list that is logged only when it changes. I did not build it. The
misses are in finding the coordinator's entry, which that design needs too; the arithmetic on six neighbouring deadlines is nothing beside
them. It would also need a second way to renew, for mixed lease lengths and for a gateway's transactions, each of which has its own last
sign of life. The log entry stays as it was, at two or three bytes for each transaction.

Nor did I split the lock table into a young and an old one, which would take most of what is left. On a sale night most locks would
have to move from one to the other, so the main job would pay for it.

The first comparisons were useless for another reason: a compaction that falls into one phase moves its rate by 10% or more. The workload now
alternates several times (`--rounds`). On a quiet machine, alternately, with `scripts/heartbeats 0-25 26-31 --clients 512 --warm-up 15`:

| | Payments' rate, with over without | Their p99 |
|---|---|---|
| ec31f7d, one round of 7 s | 0.91, 0.90, 0.86 | 1.25, 1.08, 1.25 |
| da77c33, three rounds of 5 s | 0.99, 1.04, 0.96 | 0.96, 0.97, 1.09 |

The host took processor time from the run that gave 1.04. The second build has other changes too, among them the allocator and the
node's threads. Single rounds on the shared machine gave 0.97 after the first change and 0.84 after the second, the latter with a compaction in it.

I took that for the target met. The same command on f20b4dd, on another quiet machine, gave 0.94, 0.87 and 0.94, the host taking time from the
second. The four undisturbed runs of both builds average 0.96, with single rounds from 0.88 to 1.03. So the cost has fallen from about a tenth to
about a twentieth, which is the target itself, and these runs cannot say on which side it lies. A profile of a saturated loop, before the sweep was
changed, agrees: about 4% for the heartbeats and the sweep, and 3% for the payments' own misses. The split of the lock table is what I would try next.

### A measurement that can tell

I came back meaning to move the heartbeats off the loops. First I profiled the three nodes on a quiet machine, for 9 s with the open
transactions and 9 s without (62f02df). The loops were saturated in both.

| Samples on the loops | Without | With |
|---|---|---|
| All | 39,624 | 39,322 |
| `Deadlines::visit` | 0 | 163 |
| The rest of the heartbeats' own functions, and the sweep | 15 | 133 |
| `Driver::run`, which reads and decodes calls | 472 | 565 |
| Clearing new pages | 11 | 64 |
| `memmove` | 2,158 | 2,301 |

That is under 2% of a loop. Another 365 samples of `Deadlines::visit` were on the workers. Three guesses were wrong:

- **That each of the 24,000 messages costs a `recv` and a `send`.** They have shared packets since 4eef241, and the system calls' share did not move.
- **That 0.25 cores are taken from the payments.** That is measured on idle nodes, and I take most of it to be their polling for 200 µs after each packet.
- **That checkpoints of 150,000 transactions, or the payments' own cache misses, are the rest.** Neither is in the profile: the lock tables'
  functions had as many samples with as without.

So I changed nothing in the heartbeats' path. What was missing was a measurement: single rounds scatter by 6%, so the mean of three is
uncertain by 4%, which is about the whole allowance. The workload now reports each round and the standard error. I kept the phases
at 5 s, since each has 2.5 s of warm-up and shorter ones would save little time.

| Eight rounds, quiet | Payments' rate in each | Mean | p99 |
|---|---|---|---|
| b13f8ea | 1.01, 0.93, 1.08, 1.01, 0.94, 1.02, 1.01, 0.98 | 0.996 ± 0.019 | 1.02 ± 0.03 |
| b13f8ea | 0.94, 1.01, 0.96, 1.05, 1.19, 1.02, 0.95, 0.99 | 1.011 ± 0.033 | 0.99 ± 0.07 |

## Slow heartbeats bred more heartbeats

On a machine at a load of 60-80, one `heartbeats` run stood still for 50 s and lost 113,730 leases. I first blamed the
machine. But on 4 cores, stopping all nodes for 2 s with SIGSTOP lost 99,620, and 12 s of CPU starvation left 165,000
heartbeats a second, and elections, long after it had ended.

An unanswered heartbeat was repeated every 300 ms to all three replicas, with probes. Each follower passed it on by two
paths, and the leader logged and answered all five copies. By my count that is about 60 times the usual messages, which
keeps the round trip above 300 ms for good.

Now nothing is repeated early: the next regular heartbeat goes to all replicas, and copies are not logged (f75277a).
Searches for a leader slow down while nobody answers (4f1e623).

| Leases lost of 150,000, on 4 busy cores | 2 s stop | 12 s of starvation |
|---|---|---|
| Before | 99,620 | 114,573, and no recovery within the run's measurement |
| f75277a | 0 | 19,109 |
| And 4f1e623 | 32,554 | 0 |

Heartbeats also stay with one replica while late renewals arrive (22595fd). That removes the same loop for round trips
above 1 s, but its measurement was mixed: with stops of 2, 2.5 and 3 s on 2 or 3 cores it lost 1,444, 101,936 and 4,361,
against 52,219, 201 and 50,333. So the cluster now recovered, but stopping every node for 2 s or more, on cores that 400
coordinators share, could still cost leases. The next section has the rest.

Two early sale nights on a debug build at a load of 80 also stood still for over 20 s, and freed locks after 12-20 s.
Their logs were not kept. This loop is the likely cause. No later run repeated it.

## The rush after every node has stood still

On ec31f7d, with the nodes and 400 coordinators on 3 cores, stops of 2.5 s lost 143,669 and 1,280 of 150,000 leases. One of 3 s on
2 cores lost 117,349. I expected the nodes to be drowning in followers' notes. They were not: in the first 1.5 s after the stop the
coordinators had 4.1 s of the processor and the nodes 0.55 s. 400 busy processes leave three others next to nothing.

55% of all that time was the kernel clearing huge pages. The burst of replies made each coordinator touch memory that it had not used
before, the allocator asked for 2 MiB pages, and on this virtual machine the first touch of one takes milliseconds. So a part of the fault was never
in the protocol, and the binary no longer asks for huge pages. But a user's allocator is not ours to choose, so the burst had to shrink too.

9d4987a changed the coordinator. For a stop that spans three heartbeats it sends each shard 8 messages, where it sent 16 or more:

- **No probes beside the heartbeats.** A silent shard was also asked who leads, at all three replicas. Now a search starts only when an
  answer shows a later term.
- **The fresh reading goes to one replica.** The first answer after a stop is usually a follower's, and it sent the next heartbeat to all
  three at once, each of which bred its notes. Now the coordinator gives the leader up to half an interval, less if the lease is nearly over.

My first runs of that lost nothing, and I nearly took it for the fix. But the build had lost its huge pages in the same minutes. Taken apart,
with stops of 3 s, the variants side by side on cores of their own:

| Leases lost of 150,000 | 2 cores, huge pages | 2 cores, none | 1 core, none |
|---|---|---|---|
| ec31f7d | 149,157; 148,252; 126,119 | 0; 0; 0 | |
| With 9d4987a alone | 46,251; 0; 41,843 | 0; 0; 0 | |
| Just before da77c33 | | 0 | 131,189; 141,335; 142,819 |
| da77c33 | | | 806; 259 |

Two of the three runs with 9d4987a and no huge pages had 33 and 47 elections, and kept both cores busy for over 3 s. So I looked at one core, where the
heartbeats alone take half of it. There the nodes did have most of the time, and spent it on notes: a follower woke to two or three repeats
of each heartbeat, and passed on each by two paths. They echo the same reading, so the last is worth as much as all. da77c33 passes on only that.

What is left is a matter of capacity. On f20b4dd and 2 cores, one stop of 3.5 s in three lost 321 leases. A stop of 3 s leaves between 1 and 2 s of the lease in which to read 400 coordinators' backlog. A leader
could hold back expiry while heartbeats lie unread in its sockets, but a stale reading buys only one interval, so that would gain a second at most,
and it would put P4's bound at the mercy of the load.

I did not thin out the notes between replicas. Their two paths are what keeps a lease when a link between replicas is cut too.

## Every case again (cc82297)

Three runs on a machine with nothing else, which [earlier-figures.md](earlier-figures.md#the-handoff-1) gives. One missed a target of speed: the slowest queue at the hot row had 0.87 of the
shortest's rate, where 0.9 is wanted. The others had 0.92 and 0.98, and a run of e9cc03f with the data in memory 0.94. The rate with 20 waiters itself went from 1,457 to 756 over
the three runs, and in two of them 200 waiters were quicker than 20. So I take the miss for the disk's drift, but have not shown that.
