# Empty, old and damaged disks

## The problem

Raft assumes that a disk never forgets. A replica restored from a copy, or wiped, can vote twice in a term
and can elect a leader that lacks a commit it once acknowledged.

## The mark needs a lineage

The first idea was a write counter in the log, with a copy on tmpfs. On paper it fails: run to write 200,
restore a copy from write 100, catch up to 150, and put the first disk back. It is past the mark, and lacks
all that was acknowledged since. So a position also has a random lineage, drawn anew at every start without
proof.

## Founding

"Empty" must never mean "new". A repeated `init`, or a peer's late first message, would otherwise give a
wiped node trusted, empty replicas. `init` first asks each node for a number drawn at its start, and the
founding lists those. That also settles the race between `init` reaching a node and its peers doing so:
either may bring the founding.

## A damaged store keeps its log

The plain design wipes a replica on any store error and lets it rejoin as empty. One full disk under a
local cluster fails all three stores in the same second, and that design then deletes every copy. So the
replica keeps its log, goes on voting, and replaces its store only once a snapshot is complete.

I first let such a replica never stand for election. The simulator showed groups stuck for good: after a
power cut its log was the newest, and the other two would vote for nothing older. It now stands after
600 ms without a leader, copies its log and hands over.

## What the simulator found

- **A lost commit.** A new replica needs only a majority's word that it is no voter, since the node that it
  replaces may be dead. I reasoned that a learner's votes count for nothing, and gave it no floor. But a
  node was removed from the meta group and added again half a second later. A third replica had missed both
  changes, still counted it as a voter, and won with the vote of its empty log. Timestamps went backwards.
  One seed in 12,000 showed it. A learner now has a floor like any other.
- **Floors that nobody could reach.** One came from a log that was lost after it had been reported, another
  from a learner, which cannot stand. A replica now keeps asking until there is a leader, and takes only
  voters' logs.

A test of `accept-risk` found one more. The disk that had been given up came back, Raft replaced the end of
its log, and its store kept the rows of the lost commit. Replicas now spread the term in which a risk was
accepted, and one that loses an older entry discards its store.

## The cost

Rejoining in a higher term deposes the leader, so a rebooted node costs each of its groups an election.
Resetting the leader's record of that follower would avoid it, but an acknowledgement from before the reboot
could still be on its way. Instead the deposed leader stands again at once, and its followers grant it the
pre-vote. In the simulator's traces the group serves again after about 10 ms.
