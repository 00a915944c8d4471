# Rows that were given up read as absent until the restore

**Found by** an independent tester, a model, by reading [the design](../last-store-does-not-open.md) of `abandon-shard`.

**How it showed.** Between `abandon-shard` or `abandon-range` and the end of the restore, a sold seat read as free, and could be sold again. The restore then kept the second sale. A counter began again from zero.

**Cause.** The shard forgot that it had lost anything. Only the runbook kept applications away.

**Fix.** The shard's replicated state lists the ranges. Whatever would call a key there absent fails as `damaged`, which every client knows, until a restore ends or the operator runs `reopen`.

| Option | Verdict |
|---|---|
| Keep the ranges as holes in the store | Replicas would go on asking each other for them, and no write could land there |
| Refuse every call to the shard | `abandon-range` would stop all the shard's sound rows too |
| A marker row, as a whole restore has | It needs no format, but each read would cost a second lookup, and it belongs to only one half of a split |
| Ranges in the shard's state | Chosen |

Two more ways led to the same answer. A snapshot from during the restore would miss the restored rows for ever, so it stays refused there. Dropping the shard's history again would have ended every open transaction.
And a restore must not reopen what is lost after it has passed, so it names the loss that it began under.

**Cost.** It needs format 7, so a cluster that is not finalized behaves as before, and both commands say so. Refusing them there would leave no way out: `finalize` needs the meta group, whose repair waits for the lost shard.
Until the restore ends, new keys in those ranges cannot be locked, and scans across shards fail. That restore's own lookups are not read ahead.

**Why the tests missed it.** They expected the rows to be absent. They now reopen the shard first.

**Tests.** `raft_nodes/missing_rows.rs`, `cli_abandon_shard` and `cli_damage`.
