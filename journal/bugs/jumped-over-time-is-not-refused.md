# A time that the clock had jumped over gave another time's rows

**Found by** an independent tester (a model), with libfaketime.

**How it showed.** A node started with its clock 60 s behind, which was then set right. A read at a true time when a seat was free said `sold`. The manual promised `invalid`.

**Cause.** Every gap in [the calendar](wrong-clock-misplaces-earlier-times.md) passed for an outage, unless the clock had also gone back. The leader had seen the step, but logged the same single reading as after an outage.

**Fix.** It logs that reading twice, and a time in the gap before such a pair is `invalid`. That needs no new format, and 0.5.0 places times as before.

**Cost.** A suspended machine's monotonic clock stands still, so the times in that outage are refused too.

**Test.** `a_time_that_a_leaders_clock_has_jumped_over_is_refused`. The earlier ones all had a step back.

## Open

A new leader whose clock is a minute ahead of the last one's logs just what it would after an outage of a minute. To tell the two apart, followers would have to compare their clocks with the leader's beforehand, and after a restart of all nodes nothing could.
Two histories then leave the same disks, and the same readings of every clock since: one with right clocks and an outage of 70 s, and one with a first clock that is 60 s behind and an outage of 10 s. A time in the gap has other rows in each, so no rule answers both rightly.

To refuse every gap would refuse each time within an election or an outage, on clusters whose clocks are right. Nor would it end the wrong answers. In the second history, every time in the first leader's term gives the rows of a minute later, and nothing shows that either. A time in the gap is off by no more than that.

`so_is_one_between_the_clocks_of_two_leaders` is expected to fail.
