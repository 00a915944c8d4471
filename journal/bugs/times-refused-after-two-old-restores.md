# After two restores by 0.5.0, an upgraded cluster refused every time of day

**Found by** an independent tester (a model), on real processes.

**How it showed.** 0.5.0 restored two prefixes of another cluster's backup. After the upgrade, each read at a time of day failed with "the cluster's clock went back", for as long as the history reached the first restore.

**Cause.** 0.5.0 logged one reading for a leap, and the map has only the last leap. The first passed for a stretch that reached two years ahead.

**Fix.** Before the last restore, a reading within a second of the line that restores leap to, or of whole weeks from it, is a leap too.
The first try took over ten years of ticks between two readings for a leap. The tester's script still failed, since the line begins in 2026, and a later restore leaps only by seconds.

**Cost.** A clock that went back before the last restore is overlooked, if that step put the oracle within a second of the line.

**Test.** `nor_do_its_earlier_leaps_though_a_clock_that_went_back_among_them_does`.
