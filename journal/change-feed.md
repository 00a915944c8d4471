# The change feed

## The problem

A consumer must get every commit, whole and in timestamp order, from any timestamp in the history window, even if nobody was
watching then. A hold that lasts minutes must not delay it. The options below were weighed on paper, and only the last of each
table was built.

## Where past commits come from

| Option | Without a consumer | Outcome |
|---|---|---|
| Scan the rows' versions | Nothing | A start reads the whole shard. Versions do not name their transaction, and many transactions share a timestamp. |
| Replay the Raft log | Nothing | It is cut by size, not by time, and names locks by number, so it needs a checkpoint too |
| Record only once a consumer has registered | Nothing | A snapshot taken before the first `watch` would have a gap after it |
| A row for each transaction and shard | Three more writes to the store for a checkout's four | Too dear |
| A record for each log entry, with keys only | One small write for each entry | Chosen |

So it is not quite free without a consumer. Values are read back from the rows' versions, which also gives a counter's folded value. The records
are numbered and live among the verdicts, so they expire, travel in snapshots and survive restarts with no new code in the store.

## Who promises that nothing earlier will come

Ordered by row, a shard could promise nothing past its lowest vote, which lasts for a whole payment. It could push each vote, and so take the quick commit
from every checkout. A primary has no such doubt: it chooses its own commit timestamps, above whatever it has been read at. So listing a primary's
commits is an ordinary read, under [the same ceiling](read-ceiling.md).

The first plan had every shard stream its parts, for the consumer to join. A part whose coordinator had died would then come only after a lease, and a
part that never came would stop the feed for good. Asking the written shards for named transactions instead makes them fetch the verdict, and an answer
always ends the question.

A batch costs two round trips. At first consumers polled, and nodes kept nothing for them: [kept-history.md](kept-history.md) and
[slices.md](slices.md) say what replaced that.

## What it costs

Not known yet. On a machine with a load average of 50, at 10,000 a second, the nodes' processor time for each transaction was 279-312 µs
before the change log, 327-958 with it, and 235-578 with a consumer too: three runs each, and the noise is far larger than any difference. In the one
run that the machine left alone, whose checkouts had a p99 of 43 ms, `crates/client/examples/feed_delay.rs` saw its commits after a median of 36 ms and a
p99 of 106. In the other two the checkouts themselves stalled, and that p99 was 0.8 and 2 s. The target of 250 ms at 30,000 a second needs a quiet machine.

## What went wrong

`Since::Now` first took a timestamp and nothing more. A transaction that was already open then committed *after* `watch` had returned, and *below* that
timestamp, since nothing had read its primary there. The simulator did not see it, because it judges by timestamps; the first test with a real client did.
`watch` now reads every primary before it returns.

The simulator's check first assumed that adding zero to a counter writes nothing. It writes the row, and the feed was right.
