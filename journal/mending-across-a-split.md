# Mending across a split

A `splitting` seed lost a row. It was damaged on two replicas, and the third had missed the split. That node's replica of the child had no store, and said so.
Its store of the parent had the row, and the parent's snapshot replaced it. Neither leader knew of the other's need.

| Option | Outcome |
|---|---|
| No split while a replica has a hole | Not enough: the damage can come afterwards. |
| Fork the old store for the child | Not built. It has no state of the child, whose log begins later. |
| The old store answers for the child, whose snapshot comes first | Chosen. The rules for old stores apply unchanged, since the child's change log continues the parent's. |

The parent's snapshot is refused at its first chunk. Held at its last, it would keep the one slot that a sender has for that node, which the child's needs.
The cost is that the parent's replica waits for the child's, even if the parent has no majority meanwhile. The same 1,000 `splitting` seeds pass with and without the change.

The first test was wrong. It looked at a dead node's store, which still showed rows that no checkpoint had. It now looks after the restart.

## Three more ways to the same loss

| The old store went because | Options | Chosen |
|---|---|---|
| The parent's replica moved | The move could wait for the child, but a dead node cannot say that it has missed a split. A replica that stays among the others would go on noting heartbeats. | It is set apart, hears nobody, and only answers for the child. |
| The log took it past a split that had ended | The child's empty replica threw the fork away, since its log did not begin there. | An empty replica takes the fork, as it would a snapshot. |
| A repair went on from it, and logged the lost split without a birth | The parent could ask whether the child has any store left, but would then wait for dead nodes. A birth at the repair's own term would beat a child that lives. | The child is reborn in term 1, which loses to every log of the first birth. Its index includes the repair's term, so two rebirths never match. |

Refusing the parent's snapshot had a further cost. Where the split had ended, the child's empty replica had no proof, so beside a dead or wiped node both
halves waited for an operator. The refused snapshot now names the birth. If the parent's disk has lost nothing since then, the child's replica is trusted.
That also ends a deadlock, which five of about 1,700 `splitting` and `rebooting` seeds seem to have met: only a leader that served told of a birth, and it needed the snapshot to serve.

A replica that no log reaches gives nothing that is only in its own log. That is so without a split too.

## The seed that failed beside it

Seed 1 of `sick` failed with the first change, which only moved its timing. The first guess was a bug in elections. In fact a congested leader had entered a
[bond](receipts-while-running.md), and so ignored one follower after its return. The cancellation waited for seconds behind its work. A leader names a successor
only once both followers have said that they would vote, so it named none. Two of another 4,000 seeds failed in the same way.

The cancellation could take the heartbeats' lane, but after a power cut most replicas send one. So the leader now notes that one word of an ignored follower. It decides no vote and no commit.
