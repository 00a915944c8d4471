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
