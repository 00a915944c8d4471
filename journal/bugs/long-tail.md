# A long uncommitted tail kept a shard down for good

**Found by** an independent check of disks, on 0.2.0: 45 commits of 10 MB, a stall of the followers' disks, and a pause of the leader.

**Cause.** A follower dropped every append while it cached over 256 MiB, and only applying entries shrank the cache. But a tail from an earlier term is committed, or replaced, only by a further append.

**Fix.** A replica that has applied all that is committed evicts durable entries above that bound, and reads them back later. It does not while it lags in applying, so a stalled store still bounds the log. Below the bound nothing changes, since overload is judged by the cache.

**Tests.** The two `a_long_tail_that_is_not_committed_…` fail without the fix, and `a_follower_whose_log_has_stalled_takes_a_bounded_amount` guards the bound.
The original case passed on real processes even before the fix, in one run. It probably no longer builds so long a tail, now that large calls wait their turn.

**Cost.** None below the bound.
