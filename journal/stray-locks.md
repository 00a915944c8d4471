# Locks that a failed call left behind

## The problem

A test of failed and cancelled lock calls once saw a lock too many for over 3 s, on a loaded machine. It passed alone.

While rows come from the disk, a node holds lock requests back in its read-ahead, and verdicts pass them. A first call that fails tells the other shards
its rollback at once. That found nothing to clear, and left nothing. The request was then granted, and the lock stayed until a second before its lease ended,
or for 50 ms once somebody wanted it. The same happened to a later call, if the commit had cleared away the sequence number that its release had left.

The failure was not seen again on real processes, so this cause comes from reading the code. It fits: a node counts its rows as cold when it has just started.
The simulator had no read-ahead. With one, and with a check that a
failed call holds nothing half a second later, 3 of 2,500 seeds failed.

## Options

| Option | Why, or why not |
|---|---|
| Verdicts wait in the read-ahead too | Every handoff would wait for the disk. And a change of way or of connection reorders calls as well. |
| The coordinator repeats its rollback when a grant comes for a closed call | The row is locked for a round trip, and the router has to remember closed calls. |
| Other shards log the rollback, as the primary does | A log entry and a stored verdict for each loser of a sale. |
| The leader remembers rollbacks and releases for 2 to 4 s, in memory | Chosen. Forgetting is safe, since the shard still asks the primary about any lock. |

A commit is not remembered unless it released something, so the common path pays one lookup.

## What is left

A rollback is sent to other shards once. If that message is lost, or the request is more than 2 s late, the lock stays as before: it delays a rival by 50 ms.
