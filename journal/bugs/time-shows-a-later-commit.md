# A read at a time of day showed a commit that came later

**Found by** an independent tester, which is a model. The meta group was paused, and a buyer committed 10 s after a moment in that outage. `get --at` for that moment showed the sale. `restore --until` did the same for a time just before an outage.

**Cause.** A commit that has waited in vain for the oracle lands one step above its shard's last timestamp. The calendar dates timestamps, so it dated that commit at the outage's start. A shard that is cut off from a running meta group does the same, and then no calendar has a gap.

**Fix.** The primary logs a *stretch* with the first such commit, and closes it with a timestamp that it has asked for after the last. A time whose timestamp is in any shard's stretch is refused, and the error gives the timestamps on either side. [The design](../undated-commits.md) has the other options. It waits for `finalize`.

**Tests.** `a_time_shows_no_commit_that_was_made_later_without_the_oracle` on real processes, the stories `a_commit_without_the_oracle_takes_the_time_of_day_from_its_snapshots` and `a_snapshot_that_has_a_time_of_day_gets_no_later_commit`, and the planted bugs `undated_commit_unmarked` and `undated_stretch_ends_early`.
Every seed now requires a stretch for a commit whose tick was issued 50 ms before it began. About one `stormy` seed in 200 has one. The first judge looked only at commits that land below an acknowledged one, and met none in 500 seeds. `chaos` reads at times of day too.

**Left.** A continuous backup that was written before `finalize` has no stretches, and neither has the history from then.
