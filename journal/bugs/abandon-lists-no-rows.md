# After a split, `abandon-shard` listed none of the rows in doubt

**Found by** an independent tester, a model.

**How it showed.** In a cluster that had ever split, the command said that the other shards had not listed their locks, however often it was repeated.

**Cause.** Its request named the layout from before the first split, so each shard answered only that it had moved. No other caller of `Session::call` sends a request that depends on the layout.

**Fix.** It names the layout of the map that it has. That costs nothing.

**Test.** `cli_abandon_shard`, whose cluster had never split, and now does.
