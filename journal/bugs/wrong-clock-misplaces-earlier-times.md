# A clock that was behind for a moment moved earlier times

**Found by** an independent tester (a model), with libfaketime.

**How it showed.** A seat was free at a time when every clock was right, and `get --at` that time said so. Later the meta group's leader was an hour behind for two seconds. From then on the same read said `sold`, with no error.
A node with a wrong clock that led for a moment during a restart did it too.

**Cause.** A time belonged to the last reading at or before it, whether or not that clock had ever reached it. So the wrong reading took the whole hour, and gave the moment of its correction.

**Fix.** A time belongs to the stretch that has reached it. If two have, it is `invalid`, with both timestamps. One that none has reached is in an outage, as before, unless the clock has also gone back around it, or [a leader saw it step](jumped-over-time-is-not-refused.md). Then it is `invalid` too.

A stretch's length is known only in ticks, so a skip of the oracle looked just like a step back of the clock. After a restore, every later time would have come twice.

| How to tell the two apart | Verdict |
|---|---|
| By the timeline's marks | Old ones are thinned out, so some seconds or minutes after each skip would be refused |
| A flag in the reading | It would wait for `finalize` |
| **The leader sees that its wall clock has kept pace with its monotonic one, and logs two readings of one time** | Chosen. A leader of 0.5.0 places times by those as it did before |

An election skips up to a second, and two machines' clocks cannot tell that from skew. So within a second the later passing still wins.

**Cost.** A time that the clock has shown twice was its last passing, and is now refused. So is every time after the [leap](times-refused-after-an-old-leap.md) of an unsafe recovery by 0.5.0, until the history from before that leap has gone.

**Why the checks missed it.** The simulator has no wall clock, and the unit tests had one step back and no correction.

**Tests.** `a_clock_that_is_wrong_for_a_while_moves_no_other_time` and `a_time_that_came_twice_is_refused`, each with one leader and with several.
