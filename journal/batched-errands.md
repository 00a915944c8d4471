# One scheduler for errands, which carry batches

**Problem.** Clients [relay questions](shards-cut-apart.md) between groups that are cut apart. Each errand had one transaction, and four schedulers chose the clients: for rivals, for readers, for other callers and for the oracle.
The first had no bound, so one rival could be given 40,000 errands a second. Between nodes with different private keys every envelope took three trips. That made [two known issues](bugs/envelopes-during-renewal.md#what-was-left).

## The design

`shard/errands.rs` has one queue of due questions for each silent group, the meta group included. A client sees one message, `Errand`, and passes its request on unread.

- Without a courier, each round of 0.5 s tries the waiters in turn, and 8 recent callers. Each gets one errand of at most 64 transactions.
- The first to answer is the courier, and alone gets the questions. It has 4 errands in flight, of 128 to 1,024 transactions: more the longer its trips take.
- A courier that takes over 0.5 s is dropped, and the rounds begin again. It serves again only until another caller answers.
- Reads, wanted rows and the rest get equal parts of a batch.
- A node remembers which key it has agreed on for each group, and adds a copy under that key to its envelopes. The receiver learns the sender's key from the first one. So only the first question to a new certificate takes three trips.

A limited certificate now carries every errand in an envelope, even about its own transactions. Otherwise it could make up an answer, and become the courier. An errand's number counts once, so a copy of an answer earns nothing.

## Numbers

Three nodes with one replica each, a debug build, a busy machine and a lease of 5 s. The rows' shard was cut off from the primary and the meta group. Eight limited clients waited, and each row had a holder of its own.
The times are from the holders' death to the last handoff, where 7 s are promised. The first row was run three times each, alternately, and the others once.

| Dead holders | Rivals' round trip | Private keys | Before | After |
|---|---|---|---|---|
| 20,000 | None added | One for each node | 8.8, 8.8, 9.0 s | 5.7, 5.7, 5.7 s |
| 20,000 | 0.1 s | One for all | 10.4 s | 5.9 s |
| 20 of 20,000 | None added | One for each node | 4.9 s | 4.7 s |
| 1 | 0.3 s | One for each node | Unavailable | 5.1 s |
| 1 | 0.5 s | One for each node | Unavailable | 5.6 s |
| 1 | 0.6 s | One for each node | Unavailable | 6.9 s |
| 1 | 0.8 s | One for all | Unavailable | Unavailable |

The second row is the gain of batching by itself. The rows with one holder have nothing to batch, so theirs is from the remembered keys.
In the first row the nodes used about 0.2 cores during the cut either way, and refused none of another client's writes. Starved nodes were not run again.

**Cost.** Without a cut, a look at an empty map for each answer of the oracle. An envelope between different certificates is twice as long. A courier that dies silently delays a handoff by 0.5 s.

## Options that were not built

| Option | Why not |
|---|---|
| Sign each batch, with a fresh key for its answer | Even the first would take one trip. But the client could read the question, since the sender does not know the receiver's key. And public-key work for each message [has overloaded nodes before](bugs/envelopes-during-renewal.md) |
| Seal only under the remembered key | After a wrong guess, the reactor that gets the envelope back may not have that key |
| Seal the request once, and its key twice | It halves the bytes. But a node that was later revoked would know the request's key, and could put another request beside it |
| Batches of 256 at any distance | Four of those carry 5,000 transactions a second at a round trip of 0.1 s, which is 4 s for 20,000 |
| Always reads first, then wanted rows | A read's question is repeated every 0.1 s, so reads could keep verdicts waiting for ever |
| Relay the shards' own `GroupMessage` | A peer's message skips the checks that [a carried verdict](bugs/carried-verdicts.md) needs, such as that for a repair |

## A first lock from far away

A first lock that had to wait could fail as unavailable, if its client was 0.8 s away and the shard was cut off from the meta group. This was taken for a cost of envelopes, but a client without limits failed in the same way.
The request waits for a timestamp before it opens its record. That takes two of the client's round trips, and by then its lease-clock value is too old, so it is refused as stale and begins again.
In a trace, connecting to the two nodes also took 4 of the call's 10 s.
Judging the value as of the request's arrival was not tried: the lease would begin half spent. Nor was opening the record first, which would log an entry for every loser of a sale while the oracle is slow.
A call that begins again now fetches its timestamp first, and only then takes a lease-clock value: `a_first_lock_joins_the_queue_although_its_timestamp_was_long_on_its_way`. Other calls pay nothing.
Only that story shows the gain. On seven real nodes, a client that was 0.8 or 1.1 s away got its row both before and after the change.

## Still open

**A limited client can slow a relay down.** As the courier it is [replaced once it is slow](bugs/slow-courier.md). But it can send an envelope back with another node's card, so that the next one takes three trips.
A node remembers the keys for each connection too, so that costs another client only its first envelope to each group.
