# The order of commits

## The problem

A commit asked the oracle nothing: it landed one step above its start timestamp and its shards' `max_read_ts`. On a quiet shard
that dated a five-minute hold from its lock. An application committed "authorised" and then, a second later, "ticket issued", and
the feed gave them the other way round. A snapshot could show the second without the first. Both are allowed by snapshot isolation,
and no consumer expects either.

## Options

| Option | Why, or why not |
|---|---|
| Take a commit timestamp from the oracle, as Percolator does | Exact. But it adds a round trip to every checkout, 2 to 30 ms in a fleet, and no commit would work while the meta group is away. |
| The coordinator takes one if its last is older than 50 ms | One of 400 coordinators can be idle while its shards are busy, and would pay. It would also give a coordinator's clock a say. |
| The primary does, and the client passes on its last commit | Chosen. A busy primary asks the oracle all the time for the transactions that begin there. |

What counts is when the shard *asked*, not when the answer came: a timestamp that was asked for after an acknowledgement is above that commit.
So the shard notes the time of each question. If the oracle's round trip is over 40 ms, a commit waits for the rest of a question that is already on its way.

A commit whose start timestamp was taken for it, such as a blind `put`, needs no other.

One client has a coordinator for each 20,000 transactions a second, and a gateway has a client for each thread. A floor in each coordinator
would have ordered neither, so all the clients of one process share it. The floor travels with a node's proof that the oracle has got
that far. Without it, a shard would ask the oracle about another thread's commit, and stop in an outage.

## What went wrong

The first version asked only when the commit came. In one story two optimistic writers race, and the winner changed: while the first commit waited
for the oracle, the second writer locked its row. Now a shard asks as soon as a record is opened, which is beside the prewrites, and keeps its timestamp
recent for a quarter of a second after that.

## While the oracle is silent

The first rule took the oracle to be away after 0.2 s of silence, and from then on committed at once. The
[independent check](final-check.md#the-fourth-check-on-e2c553b) found pairs out of order whose second commit had taken 2 to 116 ms. There were two causes:

- An election takes 0.3 to 0.7 s, so each one that began with a silent leader cost the order.
- The silence was the shard's, not the commit's. A commit did not wait at all, even when the oracle was back and other shards had heard it.

The simulator had excused any fault of a meta node, which is why it saw neither.

| Option | Why, or why not |
|---|---|
| Wait for the oracle without limit | Exact, but an open transaction must be able to commit while the meta group is down. |
| Each commit waits 2 s of its own | No state that can be stale. But in an outage a row's line would move one place every 2 s. |
| Wait until the shard has had 2 s of silence, and 0.2 s in any case | Chosen. 2 s covers two elections in a row. A commit that took under 0.2 s is always in order. |

A commit says how long it can wait: half its client's timeout. Otherwise a client with a timeout of 1 s would lose its commits in an outage's first seconds.
The price is that commits wait for the whole of a meta election, as new transactions always have. Nothing changes for a shard that has a recent timestamp.

Other suspects were read and cleared. A node reads its clock after the socket, so a stall cannot make a commit look earlier than it was. An answer counts from
when it was asked for, so a late one is merely too old. A new leader has no timestamp, and waits. A vote only adds a floor.

The simulator now judges every commit while the meta group and the primary have a majority, and any other that took under 0.2 s. Two stories fail on the old rule.
Seeds hardly did: none of 4,800, since few transactions were about to commit as the oracle failed. Such a fault now wakes the sleeping ones, and 1 seed of 2,000 fails.
The independent check's seed 11 had two such pairs in a minute of faults of the meta leader. With this rule it had none in 14,840 commits, and seed 12 none in 16,384.

## Prewrites that were answered to the primary

These went in the same change. In clusters of up to 16 nodes a commit was sent with its prewrites, and other shards answered to the primary. It saved half a
round trip of four, but not for a checkout that locks its keys, and in a fleet it was off because each answer needed a packet of its own. It took a place to park
requests, a message, a response and a stage of the commit. It had hidden one thing: a zombie whose lock request was replayed was told of a conflict
by the row's shard, and not that its lease had expired. That shard now says that the lock was lost, so the coordinator asks the primary why.

## Idle shards

Behind slow links, a commit on idle shards took 2.5 round trips, or 5.3 with an unlocked key. Before commits were ordered, that was 2.1 and 4.2. The primary's quarter of a second had run out during the prewrite, so it asked the oracle only when the commit came.

| Option | Why, or why not |
|---|---|
| Keep the timestamp recent for as long as a record is open | It also helps a commit without prewrites. But one open transaction would cost a hundred questions a second. |
| The prewritten shard asks, and answers with the timestamp | No message from the coordinator, but one more way for a prewrite to wait, with its own rules for an outage. |
| The coordinator asks beside its prewrites | Chosen. A timestamp that was asked for after the commit began needs no clock to be recent. |

It asks only if it has begun no other commit for a quarter of a second, and the record will be that old after the prewrites. So a busy coordinator sends nothing more. If the answer comes after the prewrites', the primary asks as before.
`stories/costs/idle_shards.story` counts 4 round trips. It was not timed on real links.

A commit without prewrites has nothing to overlap. It still waits a round trip on an idle shard, and on any shard for as much as the oracle's round trip is over 40 ms.
