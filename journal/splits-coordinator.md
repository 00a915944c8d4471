# Coordinators across a split

**The problem.** A coordinator sorted keys by shard once for each operation, kept lists of shards in each transaction, and refused a map with more shards.
After [a split](splits.md) the parent answers every older call with `Moved`, so nothing on its keys would have worked until the client restarted.
`Moved` also does not show that no earlier copy of the call was served.

## Replan everything at once, or each call as it is refused

| | When the layout rises | When a call gets `Moved` |
|---|---|---|
| A transaction with no call open | Learns of the child | Tells only the parent its verdict, in a message that wants no answer |
| A waiter at another shard, whose held key has moved | Can give it back | Never hears |
| Layouts in one coordinator | One | One for each part of each operation |
| Cost | A pass over all transactions, once for each split | None |

The first was built. Between two inputs every plan is for one layout, so `World::shard_of` is always right, and only four places keep a layout of their own:
an open call, a commit's prewrites, a raw call and a feed. The layout rises before the notice that proves it is looked at. So a `Moved` nearly always finds
its call closed already, and no operation but the commit has an arm for it.

Calls to shards that have not split stay open under their old layout, which means the same there. To close them all would have been simpler by one
condition, and would have sent every waiter in the cluster to its shard again at each split.

## Decisions

**Any word of the child proves its birth.** The meta group calls a split done only when every replica is born, which can take as long as a node is down.
So the coordinator raises the layout in its own copy of the map on a `Moved`, on a reply from the child, and on a notice about its locks. A token, a handle,
a hold's saved state and another transaction's primary prove nothing, since a client chose those bytes. The first version believed the last of these. A layout that is raised early
is not just slow: a commit would file values under the child, and the parent, which still has the votes, would ask for them in vain.

**The map is fetched at a notice.** The design had every reply name the map's shard count, so that coordinators would fetch the plan early. That is a
byte in each reply for ever, to save one round trip at each split. Instead the parent's nodes tell their clients of the plan, 300 ms before the birth.
One that has missed that fetches the map at the first `Moved`. That fetch skips the usual pace of 200 ms, and goes to the node that brought the news.

**A first lock call starts again under a new identity** if its primary splits before the record is known to be open. Only one request may open a record,
and all its keys may have left that shard. It costs a rollback, for the calls that are on their way in those milliseconds. A waiter has a record, and keeps its place.

**`skip_locked` and `lock_first` give back and start again.** The parent may have granted any of the keys that it was offered. Asking again for the same ones could
choose others, and leave the first locked unseen. They do so only if a request to the parent was open.

**What was carried stays carried.** The design marked the child as having plain locks, so that it is prewritten, and that holds for a commit that is planned
afterwards. It would be wrong for one that has been sent and told `Blocked`: a late copy can still commit at a primary that has not split, below the floor of the new prewrite.
A vote moves with its key and its floor, so such values are only sorted again.

**A commit is replanned at its next step, not at the split.** While its request is open, the answer is about the writes that it had: a conflict must name those keys.
If the split has put keys that it does not hold into two requests, it locks them in order first, as it would have from the start. The design had missed that. Without it, a commit
prewrites on the child, waits at the parent, and deadlocks with a single lock call.

**A waiter's timeout starts again.** A call that stands in line has none. Asked again at the child, it is unanswered for a moment, and its last answer may be minutes old.

**A hold's saved shards are only a hint.** The resumer adds the owners of the saved keys, and drops shards that it does not know to be born. The saved layout did not have to change.

**An unknown shard is looked up before it is refused.** A token or a handle may name a shard that is newer than the map. Any node's map is asked first, so a hold
can be resumed without the meta group. Only a map as new as the meta leader's makes it foreign. That is two round trips before a bad token is refused.

**A raw call names its caller's layout, and is never replanned.** To stamp it with the coordinator's would have needed no change in any caller, and would have let a backup
list the parent's half for the whole. `Client::call_leader` names the layout before any split, so a caller that was overlooked gets an error.

**The feed begins its batch again.** On `Moved` it forgets all that has been listed, adds the child at its cursor, and asks again. It changes layout only between rounds, since a
late answer would name shards under the old one. A child belongs to its parent's part, so a consumer needs to hear only of the splits that it meets.

**Two bugs that only the real client had.** A watch from now makes one round of calls before it returns, so that no later commit lands behind its cursor. The first version took
a `Moved` for an answer there, and a client with an old map missed the next commit. Such a round is now made again. That client also refused to watch in more parts than it knew of shards, and now looks the last one up first.

## What the plain checkout pays

No message, log entry or allocation. Each notice costs a match and two comparisons, and each call a comparison. A resume hashes the hold's keys once more.

## The pause

In the simulator, 200 coordinators lock and commit 2,000 new rows a second on one shard, which splits three times (`crates/sim/tests/crowds.rs`). Nobody fails or is refused,
and the slowest transaction takes 20 ms. With one hot row at 100 a second it takes 17 ms. In a later second without a split, one call took 104 ms as the planner moved a leader.

## What is built, and what remains

All operations, the feed and raw calls follow a split. Each rule above has a story in `crates/sim/stories/splits`, and most have a planted bug.

- A verdict that is on its way to the parent at the split, or is held for the next packet, is refused like any stale call, and is not repeated. Whoever wants those rows waits 50 ms longer, until their shard asks the primary.
- A commit on one shard that meets the split is rolled back unseen, and goes on with a record. It counts as having met a holder.
- Its layout falls only if [a repair has lost a split](bugs/recovery-loses-a-split.md).
