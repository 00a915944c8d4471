# Rust's `run` was told "sold out" by its own earlier attempt

**Found by** looking for [Python's bug](python-run-meets-its-own-take.md) in the Rust library.

**How it showed.** An attempt took from a counter, was cut off from the nodes, and failed with `Unavailable`. If the cut ended before the reservation did, the next attempt got `Insufficient`, which is final. Nothing wrong was stored.

**Cause.** A rollback tells the other shards once, and that message can be lost. The counter's shard refuses first and asks the primary afterwards.

**Fix.** As in Python. After an attempt that was unavailable or rolled back, `run` remembers its counters for a lease and 2 s. A later `take` that one of them refuses asks again, and a commit waits and is tried again.

**Not chosen.** A shard could ask the debtors' primaries before it refuses, which would delay every true refusal. Repeating the rollback before the next attempt fails while the cut lasts.

**The first form caused two bugs,** which an independent check of it found. An attempt that gave up waiting counted as cut off, so the wait began anew each time, and a true refusal became `Unavailable` after 64 to 92 s. And `take_within` waited past its limit.
It also missed a cancelled `take`, and a commit or a detach that the closure makes itself. All four are fixed. The limit and the cancelled `take` were checked only by the original program.

**Tests.** `run_is_not_refused_by_what_its_earlier_attempt_took` and `only_a_cut_makes_the_doubt_last_longer`.

**Cost.** After such a fault, a true refusal of those counters comes up to a lease and 2 s later. `run` keeps a set of its counters, and a `take` and a commit in `run` read the clock once more. That was not timed.
