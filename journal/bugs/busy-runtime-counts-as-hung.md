# A busy Rust runtime counted as hung

**Found by** an independent tester (a model), on real processes of 0.5.0. A program locked a row, spawned 8,400 jobs of 10 ms on two workers, and committed. After 35 s its lease had ended, although a task ended every 26 ms.

| Way to a false hang | Cause | Fix |
|---|---|---|
| A queue of tasks that takes longer than `hang_timeout` | The watchdog timed one task of its own, which waits at the end of that queue | While that task waits, it also reads tokio's figures. A shorter queue, fewer tasks or more busy time is a sign of life |
| A task connects and then blocks, beside an idle worker | The watchdog's task was spawned into that worker's own slot | The client's thread spawns it |
| A wrapper connects on a runtime that then stays idle, and calls from short-lived ones or from none | A transaction with no runtime left took over the idle one's hang, however old | It does so only `hang_timeout` after its own last call has begun or ended |

The figures alone were [tried before](busy-runtime.md), and miss tasks that block and yield. The watchdog's task alone misses long queues. Each covers the other's case.

Both miss a queue that is over `hang_timeout` long and does not shrink, if its tasks also block for about half a second each, since tokio publishes busy time once in 61 turns.

**Cost.** A call takes one more lookup in a hash table. A runtime that has hung is looked at once a second.

**Tests.** `a_runtime_that_works_off_a_long_queue_does_not_hang`, `a_task_that_calls_first_and_then_blocks_is_no_hang`, `a_transaction_does_not_inherit_a_hang_from_before_its_last_call` and `a_hang_is_inherited_only_after_the_transactions_last_call`.
The older tests kept their queues shorter than the timeout, and the simulator has no runtimes.
