# Extending a hold

**Problem.** A basket could get more time only by a resume and a second detach. That changes the handle, so the copy that the payment provider had ended in a refund.
And 10 min was the longest `ttl`, because a hold pinned history, and an absent shard's pins are kept only that long.

| Option | Why not, or why |
|---|---|
| Resume and detach under the same secret | Four rounds, and it fails while a webhook has the hold. A late copy of an old resume could no longer be told from a new one |
| Set the end to now plus `ttl` | A late copy of a short extension would undo a long one, so each would need a sequence number, which two callers cannot agree on |
| **Move the end only forward, in one entry at the primary** | Chosen. It is harmless when repeated. Other shards need not hear of it: what they were told is still a time before which the hold does not end |

A hold [pins nothing now](resumer-snapshot.md), so a day costs no history. Verdicts need no change either: a hold's is as young as its end. I went through the other uses of the longest lease, and one
did matter. A leader with no clock starts a new era past every deadline, and that margin was 11 min. Near the end of an era a long hold would have outlived it, with an unknown part of its time left.

My first version let a resumer's detach set the end anew, as it always had. A test on real processes showed that this took back time which `extend` had just promised to somebody else.
The hold now remembers the latest end that it was extended to. That test also saw 400 ms asked for and 210 ms granted, since the time counted from the client's last reading of the shard's clock. The
client now adds the time since then, which the shard caps at the request's arrival.

## No grace for holds

A seed showed a hold freed 2.9 s after its `ttl`. Its leader had been paused for 1.7 s, and then waited 1.5 s for heartbeats that might be on their way. None can save a hold, or a lease
that has reached its `max_hold`, so those now end at once.
