# A repair of the meta group ended a stopped backup

**Found by** an independent check of the operator's tools.

**How it showed.** The good disk had the backup's name, but had been down for longer than the history window. The follower was stopped during the repair, and later failed as too old, well within its `--keep`.

**Cause.** The good disk's bookmark was below the safe point that the shards reported. So the consumer counted as lost, and the history after its real place was collected.

**Fix.** For a name that survives a repair, all history that is left is kept, until it returns or its `keep` has passed. Raising its bookmark to the safe point would have let it go on by name
alone, but would skip commits if the lost entries had really given it up.

**Tests.** The story `a_repair_of_the_meta_group_keeps_an_absent_consumers_history`, and `a_bookmark_that_an_unsafe_recovery_set_back_keeps_what_is_left_for_a_day_and_skips_nothing`.

**Cost.** A consumer that the lost entries had dropped keeps history again. One that saves no cursor is still told `TooOld`.
