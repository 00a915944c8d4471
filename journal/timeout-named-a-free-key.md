# A lock timeout named a key that nobody held

**Found by** an independent tester, in a recorded history. A call for two seats waited for the second, and the leader was paused as the wait ended. The error named the first.

**Cause.** Without an answer to its last try, the coordinator knew only the shard, and took that shard's first key.

**Fix.** The word that a call stands in line says at which key, and the coordinator remembers that or the last refusal's.

**Test.** The story `a_wait_that_ends_in_silence_names_a_held_key`.

**Cost.** One more number in that reply.
