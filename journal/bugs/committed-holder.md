# A holder that had committed still refused others

**Found by** an independent check of transactions. Right after an acknowledged commit, `no_wait` was refused as `Locked` 91 times
of 600, and `skip_locked` passed over the free row 117 times. `run` retries neither.

**Cause.** A commit is acknowledged once its primary has it, and the other shards hear a moment later.

**Fix.** Before such a call loses a key to another shard's transaction, the shard takes a timestamp and asks that primary, as a read does.
The answer is the verdict, or shows that the holder was open after the call began. It asks about a lock without a write too.
A first try by a call that goes on to wait does not ask. After 0.25 s without an answer the row counts as held, which it is, so a
primary without a majority holds up no such call for longer.

**Tests.** The stories `a_holder_that_has_committed_refuses_nobody` and `a_silent_primary_holds_up_no_call_that_may_not_wait`.

**Cost.** A timestamp and a question for each such request that meets another shard's holder. Like a reader's, a second question
can demote that holder's votes, which costs its commit two more rounds.
