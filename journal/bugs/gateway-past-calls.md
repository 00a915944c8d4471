# What an open transaction kept of its calls did not count against a gateway's memory

**Found by** reading. With `--memory-mib 64`, 60 open transactions that had each read 8 MB of keys in one message took 699 MiB.

**Cause.** A request counted only until its turn came. But gRPC's buffer stays as large as the stream's largest message, and a transaction keeps the keys that it has locked, or waits for.

**Fix.** An open transaction counts as the largest of its writes, its locked keys and its largest message. The last two count only beyond 64 KiB, so a full gateway still takes an ordinary lock call.

Their sum would be closer to the truth, but would refuse a transaction that fitted before, since the same rows are mostly in all three. So real memory is bounded by a few times the flag, and not by the flag.

**Tests.** `test_what_a_transaction_keeps_of_its_calls_is_bounded_and_the_room_comes_back` and `only_the_keys_that_were_taken_stay_counted_and_each_once`.

**Cost.** Two hashes for each locked key, and one allocation for each transaction that locks. That is on the checkout's path, and was not timed. A gateway refuses sooner if many open transactions have made large calls.

**Two gaps,** found by an independent check of this fix. The keys of `take` now count as locked ones do.

What a resumed hold brings along did not count: twelve holds of 20 MB took a gateway with `--memory-mib 32` up by 356 MiB.

## Resumed holds

They now have a room of their own, as large as the flag. One over 64 KiB is let in while any of that is free, so the bound is the flag and one hold. Otherwise its resumer keeps its turn and its lease, drops the part that it got, and asks again when there is room.
Only the last part tells a hold's size, so one of several parts counts as the largest possible until it is whole.

| Not built | Why not |
|---|---|
| Count them with the writes | Any transaction could keep [a paid hold](../paid-holds.md) from committing |
| Let one in anyway after a while | Resumers that stay open would still fill the machine, and a gateway that is killed fails every checkout |
| Commit without fetching the hold | The shards would have to keep its writes, in a new format |

**Test.** `resumed_holds_stay_within_a_few_times_the_gateways_memory`.

**Cost.** While other large holds' resumers keep the room full for 10 s, a large resume fails as `overloaded`, and must be repeated, there or at another gateway, before its time runs out. Those that wait are not served in order.
That could cost a paid hold, so [the wait was changed](waiting-resume-keeps-its-turn.md).
