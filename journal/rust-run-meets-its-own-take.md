# Rust's `run` can be told "sold out" by its own earlier attempt (open)

**Found by** a developer who looked for [Python's bug](python-run-meets-its-own-take.md) in the Rust library.

**How it shows.** An attempt takes from a counter, is cut off from the nodes, and fails with `Unavailable`. If the cut ends before the reservation does, the next attempt gets `Insufficient`, which is final. Nothing wrong is stored.

**Cause.** A rollback tells the other shards once, and that message can be lost. The counter's shard refuses first and asks the primary afterwards.

**Not fixed.** No fix has been tried. The library has nothing like Python's wait for a copy. A shard could instead ask the debtors' primaries before it refuses, which would delay every true refusal.

**Tests.** `run_is_not_refused_by_what_its_earlier_attempt_took`, which is expected to fail.
