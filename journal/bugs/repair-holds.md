# Two buyers had one seat after a repair

**Found by** independent checks of the operator's tools and of holds.

**How it showed.** Ann's lock on a seat was only on the two lost disks, and her primary was unharmed. After the repair Bob bought the
seat, and her commit was acknowledged too. In the mirror case the lost entry was the verdict of an aborted hold, which then committed.

**Cause.** Only the oracle was told of a repair. A primary commits on the strength of locks and prewrites that it never checks again.

**Fix.** A repaired shard serves nothing until every primary, itself too, has logged a fence and rolled back its open transactions
as `aborted`. Demoting their votes would not do, since an acknowledged prewrite can be lost as well. A first request from before
the fence opens no record.

Reading showed a third case. Ann can commit while the seat's shard is down, since her primary takes the value. The repaired shard
had no vote to apply it to, and called it delivered. Primaries now hand such values over before they answer the fence.

I first had a primary answer as soon as the fence had revoked the leases. That is safe, but a story showed Bob holding the seat
before Ann's verdict was in any log, so the answer now waits for the verdicts.

**Tests.** `stories/repairs/`. The simulator's checks excuse an `aborted` verdict only for a transaction that began before a repair had ended.

**Cost.** A repair of one shard ends every open transaction and hold of the cluster, and needs a leader on every shard. A rebooted
disk cannot be told from an old image, so that is the default for it too. `accept-risk --intact` keeps the repair that loses
nothing, for an operator who knows. It counts only where a majority of the voters have a log. `chaos` passes it.

**What is left.** A commit whose verdict or prewritten value was only on the lost disks can still show in part.
