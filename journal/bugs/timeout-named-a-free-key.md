# A lock timeout named a key that nobody held

**Found by** an independent check, in a recorded history. A call for two seats waited for the second, and the leader was paused as the wait ended. The error named the first.

**Cause.** Without an answer to its last try, the coordinator knew only the shard, and took that shard's first key.

**Fix.** The word that a call stands in line says at which key, and the coordinator remembers that or the last refusal's.

**Test.** The story `a_wait_that_ends_in_silence_names_a_held_key`.

**Cost.** One more number in that reply.

## Again, for a key that the call had given back

A call that meets a holder gives back what it has on higher shards. If its wait ended before it heard that it stood in line, the only part that looked
blocked was the one that it had given back, and ten timeouts of ten named that free key. The same happened if it got its key at the last moment.

"Missing" and "refused" were one state. Each part now remembers separately the key that its shard has refused, until its next grant, and a timeout names only such a key.
Without one the last try waits for its answer, like any call. The story is `a_timeout_never_names_a_key_that_was_given_back`.

The first version hung for the whole timeout in 3 seeds of 1,500. A first call could join its line after its wait had ended, give keys back, and never ask for them
again. The wrong error had hidden that. The last try now leaves any line that it hears of.
