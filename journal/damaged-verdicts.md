# A damaged table of verdicts stops its shard

**Found by** an independent tester of the repairs' fixes. One bit was flipped in such a table's footer, on the one good disk. Heartbeats that reached it stopped the shard for as long as they came. Once a client had died
in a commit on two shards, the shard stayed down, and `backup`, `abort` and restarts did not help. No answer was wrong.

**Cause,** by reading. Only an action that reaches damage fails alone. A verdict that is looked up for a heartbeat, another shard's question or a repair's fence still closes the store.

**Open.** No fix was tried. A verdict that cannot be read must go unanswered, and never count as absent.

**Test.** `a_heartbeat_that_reaches_a_damaged_verdict_does_not_stop_the_shard` is expected to fail.
