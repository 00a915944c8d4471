# A continuous backup that is cut off says nothing

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Cut off from the nodes for 44 s, it printed nothing, although it should say when it is over 10 s behind. `status` does show its lag.

**Cause.** It judges its lag only when the oracle answers (`cli/src/backup/follow/mod.rs`).

**A possible fix.** A timer of its own.

**Test.** `known_issues.a_backup_that_is_cut_off_says_so`.
