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

**Cost.** Calls for the keys that move wait for the child's table. A dead holder's lock on such a key comes free that much later.
A step takes at least one transaction, which has up to 100,000 locks. A replica that replays two splits in a row does what is left of the first at once.

**Why the tests missed it.** A step takes no time in the simulator, and the largest split on real nodes had 25,000 transactions. Seeds with small steps now divide over many rounds.

**Tests.** `no_step_of_a_split_goes_through_the_whole_table`, and the four after it.
On three real nodes, 300,000 holds went from one shard to 16 with no election but the planner's, and a lease that was open throughout committed.
