# Each call that reached damage stopped the shard

**Found by** independent checks of the operator's tools. With one store left, a read of the damaged row stopped the shard for 5 s, and a backup for its whole minute of tries. With a read every 6 s, a store piled up
250 tables, and writes were refused as overloaded. That happened too when each replica was damaged in another row.

**Cause.** Any read error ended the leader's machine and closed the store, so that it would be rebuilt. With no peer to do that it was opened again after 5 s, and was never open for long enough to compact.

**Fix.** Such a call is dropped without any of its effects, and the machine goes on. The store is closed only if a follower has one, and not within a minute of its last reopening. In that minute the leader resigns instead, at most every 5 s,
so that another store can try the row.

**Left.** At first, damage in [the verdicts](damaged-verdicts.md) that a heartbeat or another shard asked for still closed the store.

**Tests.** `calls_that_reach_damage_do_not_stop_the_shard` and `stores_that_are_damaged_in_different_rows_take_turns_and_stay_open`.

**Cost.** None without damage. A store that was reopened while its sound peers were away is rebuilt up to a minute later.
