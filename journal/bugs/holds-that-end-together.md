# Holds that end together delayed everybody's handoffs

**Found by** an independent tester (a model), on real processes of 0.5.0.

350,000 holds of one shard ran out at one time, as when a presale closes. Rivals that were already waiting got their seats up to 4.4 s after the `ttl`, and an unrelated dead holder's row came free 5 s after its lease.
With 800,000 on 12 shards, handoffs took up to 15 s, and published rows stayed for 11 s. 100,000 on a shard were on time.

**Cause.** A handoff passes five queues. The crowd filled each as fast as the thread could go, and each was served in order.

| Queue | Fix |
|---|---|
| The primary's fixed ends | While they are 0.2 s behind, the holders that somebody stands in line for are ended every 0.1 s. A call that would be refused or would pass over such a holder ends it, and runs again |
| The sweep for overdue leases, which also collected every overdue hold | It leaves fixed ends to their own queue |
| The log | Lapses that nobody wants have a window of 4 steps, about 2,500 holds that publish one seat. It has a step more for each 2 ms of the log's least round trip, and moves on as they are applied and their rows are deleted. Another primary's verdicts wait for the same window |
| Another shard's questions, two a second for each hold that is ending. Each makes the primary end that hold | Questions about holds that nobody wants go last, and the primary answers that the hold is open while its window is full. A question about a wanted one is marked, by a timestamp that only repeats had before. A verdict that awaits its turn is simply asked for again once it is wanted |
| The deletions of published rows | Those that a request waits for go first |

Putting a verdict aside is safe, since that is what a slow link does to it.

**Not taken.** A list of wanted holders, which every detach, extension and handoff would have to keep right. The search of the wait queues has no state, and runs only while a shard is behind.
A fixed rate of lapses would be too slow for a fast shard, and too fast for a slow one.
I first kept repeated questions to 500 a second. `a_crowd_of_baskets_lapses_in_time_and_in_few_entries` showed that a shard which loses its verdicts needs 3,000, and eleven shards at that rate would swamp a primary.

The window was first the same at any distance. An independent tester, a model, showed that 1,000 holds of 500 seats then kept their rows for 3.5 s with 60 ms between the nodes.

**Measured.** With 60,000 holds on a swamped machine, in development builds and one run each, rivals had their seats 0.25 s after the `ttl` instead of up to 6.6 s. A dead holder's row came 0.1 s after its lease instead of 6.5 s.

**Cost.** None until a crowd ends.

**Why the tests missed it.** The simulator's processors take no time for a shard's own work, and the tests of crowds counted entries with nobody waiting.

**Tests.** `crates/shard/src/tests/lapses.rs` has one for each queue.

## Open

The rows of holds that nobody wants still go only as fast as the shard can write, and until then their reservations count in `available`. Each deletion is a version on three disks and a record in the feed, so no design makes millions of them in 2 s.
Reads could hide such rows sooner, but a snapshot would then show a deletion that has no timestamp and is in no feed.

`the_published_rows_of_a_crowd_go_within_two_seconds` is expected to fail.
