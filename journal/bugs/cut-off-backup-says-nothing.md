# A continuous backup that was cut off said nothing

**Found by** an independent tester (a model), on real processes of 0.5.0.

Cut off from the nodes for 44 s, it printed nothing, although it should say when it is over 10 s behind.

**Cause.** It judged its lag only when the oracle answered, and in the loop that also waits for the storage.

**Fix.** A timer of its own does, from the oracle's last reading and the time since.

**Test.** `a_backup_that_is_cut_off_says_so_and_says_when_it_has_caught_up`.
