# Times of day around commits without the oracle

## The problem

Open transactions commit while the meta group is away, so that a paid buyer gets the seat. Those commits have timestamps from before the outage, and [a read at a time of day showed them early](bugs/time-shows-a-later-commit.md).

## Options

| Option | Why not |
|---|---|
| Such a commit waits for the oracle | A paid checkout would fail in an outage that it survives today |
| It lands at the shard's guess of the oracle's clock | A new oracle could start below it, and miss an acknowledged commit |
| The calendar refuses the times in its own gaps | A shard can be cut off from a meta group that runs. And the commit's timestamp is up to 2.5 s older than the gap |
| Shards report stretches, and the meta group refuses times in those that it knows | The first plan. A shard that is still cut off has reported nothing, and may commit below a snapshot after that has been opened |
| The client asks every shard, each time | Right, but one shard that is down would block every time of day |
| **Shards log stretches, and the client asks them unless all have reported that the time is clear** | |

The question is a read: it raises the shard's `max_read_ts`, so no later commit can land under the snapshot. A report says the same of all timestamps from the end of the last stretch to its own.

A stretch ends at a timestamp, and not after so many seconds. That refuses the rest of the outage after the last such commit, but needs no clock, and lets history collection drop it.

## Continuous backups

The backup process dates timestamps by its own readings, so it stores the stretches too. Asking before each sync would lose the last second of commits when the cluster dies, since those could then not be stored.
So it asks only at its start, and for a commit that reaches it over a second after its timestamp. One answer covers all up to the present.

## Cost

Nothing for a commit that has the oracle. Each outage logs two effects on each primary that commits in it, and a report has one more number. A time from the last 2.5 s costs one call to each shard. None of this was timed.
