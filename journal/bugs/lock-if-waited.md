# `lock_if` waited for a row that differed

**Found by** an independent check of transactions. In three cases it ended as `LockTimeout` after the whole wait, where `Unexpected` is promised at once.

| The row | Cause | Fix |
|---|---|---|
| Is held from another shard | Its holder may have committed, so the stored value was not judged | If that differs, the request waits as a read would, and is then judged |
| Is a counter | It was never judged | The same. A commit that changes it also turns away the first 16 waiters that expect something |
| Is on a higher shard than the one at which the call waits | The call stands in no line there | The coordinator reads such rows once a second |

While the oracle is away, a row in doubt is still not judged, so that handoffs need no timestamp.

**Tests.** The stories `an_expected_row_is_judged_whoever_holds_it` and `a_waiter_hears_that_a_row_on_another_shard_is_sold`.

**Cost.** A timestamp and a question to the holder's primary, for a request that is likely to be refused. One read a second for each shard that a waiting `lock_if` has missed.

## The second that was left

In the third case the refusal took up to a second. The call has to hear from shards where it must not stand in line.

| Option | Why, or why not |
|---|---|
| Read more often | 3,000 waiters at 20 ms would be 150,000 reads a second, each with a timestamp |
| A new request that waits at the shard for a write | About 160 lines. A parked request lies under one event, and this one has many keys. It also has to be cancelled |
| A lock request that takes nothing, and leaves the hashes of its keys for a second or two | Chosen. It has the keys, the expectations and the checks of certificates already, and is judged as a waiter is. A write brings a notice, and the call asks again |

That request has replaced the read. It is still repeated once a second, which covers a lost notice and a new leader. A call that waits now sends it at once, where
the first read came after a second. A call that does not wait sends nothing more, and each written row costs a look at two empty maps.
`a_waiter_hears_at_once_that_a_row_on_another_shard_is_sold` passes.
