# A split of a large lock table never ended

**Found by** an independent tester, which is a model.

**How it showed.** Beside 3 million held seats, or 300,000 holds, `split` never ended, and the shard changed its leader every 10 s.

**Cause.** The leader divided its whole table in one step, before the entry had left. That took longer than an election timeout, so the entry was lost with the term.
Three more such steps were waiting behind it: each replica divided its applied table, wrote the child's as a checkpoint, and read that back.

**Fix.** The entry now only begins the division, and each replica takes a step of it in each round.

- The parent goes on. Before an effect changes a transaction, it divides that one and its kin out of turn, so the result does not depend on how far a replica has come.
  Its leader holds back scans, listings, and the requests of transactions that still have moved keys. Heartbeats, verdicts and all other calls are served.
- The child copies from the parent's pages as they were at the entry. It is born and votes at once, but applies nothing until it has all. The split ends only after that.
- A checkpoint meanwhile takes a cheap copy, which the store's thread divides.

This needs no format. The state after an entry is the one that 0.4.0 reaches.

| Other option | Why not |
|---|---|
| Divide on another thread | The parent could apply nothing meanwhile, so no lease would be renewed |
| Prepare both halves before the entry | A follower that catches up has no warning, and would stall all the same |
| Bear the child once its table is ready | Its replicas would be born up to a second apart, and the first leader would lose its majority |

**Cost.** Calls for the keys that move wait for the child's table. A dead holder's lock on such a key comes free that much later, which is open: `a_child_frees_locks_before_all_of_its_table_is_divided`.
This is the processor time on the leader's thread, in a build with little optimisation:

| Table | The entry | Until the child is whole | The rest of the parent |
|---|---:|---:|---:|
| 300,000 holds of one seat | 20 ms | 0.5 s, in 45 rounds | 0.3 s |
| 3,000 holds of 1,000 seats | 10 ms | 1.1 s, in 98 rounds | 0.9 s |

A step takes at least one transaction, which has up to 100,000 locks. A replica that replays two splits in a row does what is left of the first at once.

**Looked at again,** for that lock. These are processor times of an optimised build with assertions, in one run on a busy machine, with half of the keys moving:

| Table | Until the child is whole | Of that, the parent's steps | To copy the parent's table and index instead |
|---|---:|---:|---:|
| 300,000 holds of one seat | 0.3 s | 0.08 s | 19 ms |
| 1,000,000 holds of one seat | 1.35 s | 0.4 s | 30 ms |
| 3,000 holds of 1,000 seats | 0.8 s | 0.3 s | 15 ms |

So with a core to itself the pause fits into P4's 2 s, but a large one leaves no room for two failovers. Holding the parent's steps back would save a third at most.

No child can grant a key before it knows who holds it, so it needs either a whole pass or the parent's index. Copying that is quick enough, and only the copy was built. Neither way to use it was:

- The child serves from the copy, as the parent does. It then has the records and leases of transactions whose primary it is not. Over twenty places read those, and one that is missed frees a live holder's row.
- The child keeps the copy aside, and fetches a transaction when a request or a verdict needs it. A key that is missed is then granted twice. And the safe point, the feed and the questions to primaries all take the table for whole.

The second is the one to build. Either also needs the index handed over from the leader's speculative state, since the applied one has none.

**Why the tests missed it.** A step takes no time in the simulator, and the largest split on real nodes had 25,000 transactions. Seeds with small steps now divide over many rounds.

**Tests.** `no_step_of_a_split_goes_through_the_whole_table`, and the four after it.

**On real nodes.** Three nodes took 300,000 holds from one shard to 16 twice, and to 6 once, on 22 cores with a load average of 90 to 150. Each time a lease that was open throughout committed.
The slowest write took 2.3 to 4.1 s, and one of 6,500 was refused as overloaded. The first run had no election but the planner's, the second 16 and the third 2.
In the third, a round of a child's new leader took 138 ms of processor time. On a bench the longest such round took 50 ms, when the map of guests grew, and 20 ms once those were boxed.
After that, a fourth run to 16 shards deposed no leader, although two handed over because their node was slow. No write failed, and the slowest took 1.5 s.
