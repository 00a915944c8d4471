# A flipped bit in a table of every replica kept a shard down

**Found by** an independent check of the operator's tools, which tried [the fix for snapshots](latent-damage.md) on tables instead of value files. The shard was down for 35 to 45 s of each minute.

**Cause.** A compaction that meets damage fails its store, so that it is rebuilt. With no sound peer the replica opened the store again after 5 s, and compacted the same table.

**Fix.** Only the first damage fails a store. After that, a compaction that meets it tries again without its oldest input, until only runs above the damaged one are merged.

**Wrong guess.** I took compaction for the only reader in the background. A flush also samples the rows that it replaces, to estimate garbage, and so failed the store again. That estimate now does without a damaged row.

**Failed attempt.** At first it left all the runs that it had alone. Another check read the damaged rows every few seconds, which has the store opened anew. Each time it spared more, until the shard refused all work as overloaded.

**Test.** `a_store_that_is_opened_again_after_damage_goes_on_merging_its_new_rows`.

**Cost.** None without damage. With it, the garbage in those runs stays until the store is rebuilt.
