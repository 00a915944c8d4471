# Keeping every shard behind the oracle

A commit lands one step above its shard's `max_read_ts`, and the oracle's next timestamp must see it. So no shard may
hold a timestamp that the oracle has not reached. Outside checks of 46b102b found four ways in which one did.

## A caller's timestamp

A `Get` dated 30 s ahead raised `max_read_ts`. Only a timestamp over 60 s ahead was checked with the oracle.

| Option | Costs | Outcome |
|---|---|---|
| Check every timestamp that is new to the shard | A round trip on most reads at a known timestamp. A prewrite would need the meta group. | Breaks a promise |
| Serve the read, and hold back later commits until the oracle has passed it | Every commit on a shard that is being read waits for the oracle | Breaks the same promise |
| The coordinator sets a flag on timestamps that it got from a node | Nothing | A raw caller sets the flag too |
| Nodes say how far the oracle has issued, with a checksum, and callers send that back | About 10 bytes in each call, reply and peer message | Chosen |

All but the last were ruled out on paper. It is the idea of MongoDB's signed cluster time. The checksum is keyed by the
cluster's number, which clients know, so it stops mistakes and not forgers. A secret key would have to reach every node
and no client, to guard against somebody who may already delete every row.

## A floor from the future

A first lock is logged before its start timestamp is known. If the primary's leader died, its successor expired the
transaction with a floor of "the highest that it can have been", a quarter of a second ahead. The verdict took that floor to
every shard of the transaction, and from there to others. Each then needed the oracle before it could commit again.

The first idea was to keep the floor only on the rows that the transaction had held. That still stops the waiter who is handed such
a row. No floor can do better: the commit must be above a timestamp that nobody knows, and below the oracle's next, which may be
the very next tick.

So the timestamp must be one that the row's own shard knows. Each shard of a first call now asks the oracle while it logs
its grant. Any of the answers is late enough to be a start timestamp, and the lowest is one that every shard has read at.
It adds no round trip, but the call now waits for the slowest of several answers. If a shard has no answer, the primary
confirms the timestamp in one more round.

While reading that code a second way to break the promise turned up. Each commit takes a step, and a tick had 4,095, so
the open transactions of a busy cluster used them up in one outage. The oracle now issues every 16th tick, and gives all
the requests of one round the same timestamp, so its clock keeps time up to 62,500 rounds a second.

## A repair

With two of its three disks lost, the meta group went on from an old bound.

| Option | Outcome |
|---|---|
| Skip a year | Not exact: the lost entries may hold a skip of their own. All history goes at once. |
| Let each shard push the oracle when it notices | Wrong answers until it does |
| Issue nothing until every shard has said what it holds | Chosen. One shard without a leader then stops new transactions everywhere, and `status` names it. |

It goes on a minute above the highest answer, for timestamps that only a client holds. Such a timestamp is more than a
minute ahead only if every shard's leader had been cut off from the oracle for that long.

The lost entries can hold maps too. Nodes kept the newer map and ignored the leader's changes, so the leader now takes theirs.

## A restore

A new cluster began at zero. `restore` now makes the oracle skip past the backup's timestamp before it writes a row.
