# Restarts and restores used up the history window

**Found by** independent checks of the operator's tools. With 360 shards, a rolling restart of 25 s ended a cursor in a window of 60 s. A restore of one row from an older cluster ended open snapshots, cursors and the continuous backup.

**Cause.** The window, and a consumer's lag, were differences of timestamps. Those skip ahead at each shard's election, and at a restore.

**Fix.** The meta group counts the time for which it has run, and logs where the oracle stood about twice a second (`meta/timeline.rs`). Ages come from those marks. The oracle's own clock would not do, since each new leader starts it from the last one's skips.

**Tests.** The story `p3_a_restore_uses_up_no_history`, and the timeline's unit tests.

**Cost.** Old marks are thinned out, so up to a thirty-second more history is kept. The marks ride on entries that the oracle logs anyway.
