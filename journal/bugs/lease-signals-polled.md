# The lease signals of Go and Java came late, never, or for their own commit

**Found by** an independent tester, which is a model, in four ways:

- A call passed its deadline, and Bob had bought the seat up to 90 ms before Go's `WhileHeld` ended.
- A Java transaction failed and was closed between two looks, so `whenLeaseLost` was cancelled, and the payment went on.
- A commit that waited under `WhileHeld` was cancelled by it.
- A resumer's `WhileHeld` gave `expired`, so its webhook refunded a hold that the repeat then bought.

**Cause.** Both looked at the transaction's state every 100 ms, and took any state but "open" for a loss. Go had one cause for every transaction. Java made up `rolled_back` for a resumer that ran out of memory.

**Fix.** The stream fires the signal, before it echoes or gives anything up. Only a lease that runs out is left to a timer, which is 50 ms early. During a commit or detach the signal goes by the stream's lease. A resumer's errors are `unavailable`.
Rust's `until_lease_lost` polled too, and now completes at a drop or rollback, and ahead of the lease's end.

**Cost.** Java's signal now also completes at a rollback or `close`, which waits up to 1 s for its stages.

**Why the tests missed it.** The one case had a lease that ran out, and allowed half a second.

**Tests.** `signals.the_signal_comes_before_the_client_gives_its_locks_up`, `the_signal_comes_although_the_block_ends_at_once_and_tells_no_resumer_to_refund` and `a_commit_or_a_detach_that_waits_is_no_loss`. For Rust, `the_signal_needs_no_timer_when_the_holder_gives_its_locks_up`.
