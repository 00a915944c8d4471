# Reads under a logged ceiling

## The problem

Every read waited for a majority to confirm its leader, so a read at a known timestamp took two round trips, and a seat map with its
timestamp three. A leader lease would remove one, and rest snapshots on clocks. A logged ceiling does not: a leader reads by itself
at or below a committed timestamp, and its successor commits only above that.

An exhaustive model of the rules, with one writer, two shards and an election at each, found no fault in 217,230 states.

## What a failover pays

The successor needs a timestamp from above the ceiling. Time from its taking office to its first commit, on the lockstep cluster of
`crates/sim/tests/raft_nodes`, where a hop takes 1 ms, just after the old leader had logged a ceiling:

| The successor | Time |
|---|---|
| Ignores the ceiling, which is wrong | 5 ms |
| Waits for the oracle's clock to pass it | 490 ms |
| Asks the oracle to skip past it | 8 ms |

All three are 672d4eb, with one line changed for the first two. Waiting would have undone the quick election after a killed process, and
made every planned transfer a pause. A skip is not added to the oracle's clock: timestamps crawl until that catches up, so elections do not eat
the history window. After a skip the other shards' ceilings may be too low, and each pays one Raft round for its next.

The model's rules keep a ceiling within 250 ms of the last real timestamp, lest a guess made through an oracle's outage stall the
successor. With the skip there is no such stall, so a leader guesses the oracle's progress from its own clock, for up to 3 s. That
spares an idle shard from asking the oracle several times a second.

## When to log one

| Option | An idle shard's log | The first read after a pause | Outcome |
|---|---|---|---|
| Always, 5 s ahead | An entry every 2.5 s | One round trip | Not built: each election would move the oracle by 5 s |
| Always, 0.5 s ahead | 4 entries a second | One round trip | Not built: 12,000 syncs a second in an idle cluster of 1,000 shards |
| For 10 s after a read, 0.5 s ahead | Nothing | Two | Chosen |

A shard that is being read logs four a second, in entries that it shares with whatever else it has. The oracle's own bound had the same flaw in
small: it was raised only once it had been reached, so twice a second all timestamps waited for a Raft round. It is now raised ahead, at the
same two entries a second, also when nobody asks.

| Round trips, counted in the simulator | 46b102b | Now |
|---|---|---|
| A read at a known timestamp | 2 | 1 |
| A seat map with its timestamp | 3 | 2 |

The first column is by design, and was not counted again. The second also needs [the proof that a timestamp was issued](oracle-safety.md),
or the shard would ask the oracle about each.

## What the model did not have

It never collects a verdict. A deposed leader can sleep on a prewrite while its successor applies the verdict and the primary collects it. Asked
later, the primary says that it has no record, which reads as "not committed yet", and the old leader would answer under its ceiling with the
old value. The confirmation used to hide that. Now whatever a primary says without a record counts only after one more entry has committed.

The first story for this passed with the rule switched off: the true verdict was waiting in the sleeper's socket. Only planting the bug
showed that.

A read waits for an uncommitted entry only if that writes a row which it looked at. Waiting for the whole log would have cost a busy shard
half a round on every read.
