# `lock_if` waited for a row that differed

**Found by** an independent tester of transactions. In three cases it ended as `LockTimeout` after the whole wait, where `Unexpected` is promised at once.

| The row | Cause | Fix |
|---|---|---|
| Is held from another shard | Its holder may have committed, so the stored value was not judged | If that differs, the request waits as a read would, and is then judged |
| Is a counter | It was never judged | The same. A commit that changes it also turns away the first 16 waiters that expect something |
| Is on a higher shard than the one at which the call waits | The call stands in no line there | The coordinator reads such rows once a second |

While the oracle is away, a row in doubt is still not judged, so that handoffs need no timestamp.

**Tests.** The stories `an_expected_row_is_judged_whoever_holds_it` and `a_waiter_hears_that_a_row_on_another_shard_is_sold`.

**Cost.** A timestamp and a question to the holder's primary, for a request that is likely to be refused. One read a second for each shard that a waiting `lock_if` has missed.

**Still open.** In the third case the refusal takes up to a second. The call would have to listen at shards where it must not stand in line. A new request for that, of about 160 lines, was written but not checked in time, and was left out.
`a_waiter_hears_at_once_that_a_row_on_another_shard_is_sold` is expected to fail.
