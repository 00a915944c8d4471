# Continuous backup

`backup --follow` is an ordinary consumer of the change feed, and `restore` an ordinary client. The nodes know of neither.

| Choice | Instead of | Why |
|---|---|---|
| A manifest, replaced after each sync, names the end of the changes | Reading up to the first bad block | A torn tail after a kill and a file that lost its end look alike. Only the second must be refused. |
| The feed is read while the base is written | The base first | A large base takes longer than the history window, and a cursor holds no history. |
| The follower notes the oracle's clock beside its own, five times a second | Wall time in timestamps | Timestamps count running time, so that no promise rests on a wall clock. |
| Restored changes are gathered by row, 256 MiB at a time | Replaying each transaction | A hot row is written once, and nobody may read before the restore ends anyway. |
| Each batch is for one shard, four on their way to each | Batches in file order | Such a batch commits in one round, with no prewrite. |
| Transactions | Building the stores' files directly | It works for any shard count and needs no second way into a replica. |
| Each sync also writes its cursor into the changes | The manifest alone | Damage then costs only what follows it, even in a quiet night with no later commit to show how far the feed had come. A folder from before this is whole up to its last readable commit, less one. |
| The follower runs `restore`'s own check again and again, for a fiftieth of the time, and compares inodes and sizes at each sync | Checking only at a restart, or trusting modification times | One check cannot disagree with the other, and it finds a flipped bit. The comparison catches a deleted file at once in a folder whose check takes an hour. |
| A restore first finds the keys whose last write is a delete, and never writes them | Replaying deletes | A replayed delete removed the cluster's own row under `--overwrite`. Skipping only the deletes would leave rows that an interrupted restore had written. It costs a second reading of the changes. |

## Placing a time

The first rule accepted a time if the timestamps that it might have were within 2 s of each other. That measured the doubt on the
wrong clock. The oracle's stands still in an outage, so an 11 s outage spanned about one second of timestamps, and a time in its
middle was placed before commits that were 8 s older. Now a time is counted only between two readings over which both clocks went
equally far. Otherwise it takes the timestamp of a reading within 1.45 s, or is refused. A reading is dated to the middle of a call
of at most 1 s, and a commit's timestamp may be 50 ms old, which makes the 2 s.

That was still a guess. While the follower is away, an outage of 3 s and the jumps of three elections cancel out, and the independent check
met a time that was misplaced by just over 2 s. A property test shows the case.

| Option | Why, or why not |
|---|---|
| Place only times near a reading | Exact, but refuses a quiet hour in which only the follower was away. |
| Record the meta group's term | Not enough: shards' elections in a row can push timestamps far ahead of the oracle's clock, within one term. |
| The oracle says since which timestamp it has been steady | Chosen. That moves at an election, at a restore's skip, and whenever a timestamp is over a second ahead of the clock. |

A time between two steady readings is placed on the straight line between them, so a constant drift adds no error: it is off by 1.55 s at most.
Readings of 0.2.0 vouch for nothing, so its gaps are refused.

Commits that land in a meta outage of over 2 s have [no promised order](commit-order.md#while-the-oracle-is-silent). They step up from the last timestamp that their
shard or coordinator has heard of, so a time just before such an outage can include one.

## Notes

Do not cancel `next_batch` on a timer and call it again: nothing is lost, but a round that is slower than the timer never ends.
The follower and the gateway keep the call while they do other things.

Beside `bench sale-night --rate 5000`, on three local nodes of a busy machine, a commit was in the synced folder a median of 0.28 s
after its acknowledgement, and at worst 1.3 s (45 probes, one run). The follower used 26 MiB.

A restore into `leasehold up` (3 nodes, 12 shards, one disk), check included, on 32 cores that other work kept busy. MB/s, as the
median and range of three runs:

| Rows | 46b102b | Side by side |
|---|---|---|
| A million of 1,000 bytes | 186 (159–192) | 207 (192–255) |
| Four million of 100 bytes | 70 (62–76) | 114 (79–119) |
