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

At first a replica rejoined in a higher term, so a rebooted node cost each of its groups an election of about 10 ms.
That was meant to void its old acknowledgements, and [did not](bugs/what-a-peer-said-before.md). It now rejoins in the same term.

## A folder that was left behind

The marker is exact only for its own machine. A folder was copied to a second machine, the node committed there, and was then started
on the first again, whose marker still vouched for the old folder. It elected the replica that had been away, and the commit was gone.

| Option | Verdict |
|---|---|
| Every start waits for both peers | Exact, but two killed replicas of which one returns would no longer serve. |
| A start with a marker first asks one peer | A second kind of recovery, and a round trip at every restart. The peer may itself be left behind, and two such would vouch for each other for good. |
| Peers record each start, and ignore messages from an earlier one | Chosen. Nobody waits, and a superseded disk is found whenever it meets a peer that knows. |

It is exact because a start without a marker already waits for every other voter, which now records it first. Four things on paper shaped the rest:

- One count is not enough. The old folder could be restarted until its count passed the new one's. Starts without proof are counted apart, and no other start makes up for one.
- A count that is told before it is durable makes a good disk look old after a crash. Peers hear the previous one until the write has synced.
- A replica that joins later, or one that never hears the mover, must know too. Sending only a digest would drop messages between two healthy replicas at every restart of the third.
  So every message has the whole table, about 12 bytes for each member.
- The witness of a timestamp is asked by a node that is no peer, and cannot fence it. It answers only once a peer has accepted its start.

The simulator found a fifth (seed 310). A replica was moved off a node and back, and counted its starts from one again. An old disk came up that remembered a higher count, and
so declared a good replica bad. A bad or new replica's counts now leap with the map's epoch.

Starts with a marker are counted as well. That proves nothing, but it shows up a copy that was taken from a stopped node, even if no marker is left.

## One bad disk and one unproven

A bad replica used to wait only for a second *bad* one. An empty disk beside an old image then served an old row, and reported itself healthy. Now both wait. The price is that
a power cut which also destroys one disk needs `accept-risk`. I looked for a proof that would spare that, such as a third replica that had led all the while. There is none: the
other two may have elected a leader, committed, and both forgotten it.

The simulator's operator accepts the risk at the end of a run, if two disks really were in doubt, and nothing may be lost by it. 1,500 `stormy` seeds had 371 folders that moved back and 247 pairs of bad disks, and none failed.

That operator found a real loss (`stormy` seed 83130322). After `accept-risk` a replica went on as soon as all the voters of an old membership had answered, a moment before the one
replica that had the commits. It now gives every replica in the map half a second.
