# The Rust client vouched for a hold that had run out

**Found by** an independent tester (a model), on real processes.

**How it showed.** Another task blocked the runtime for 4 s while an answer was on its way, and the ttl was 2 s. `detach` gave a handle, and `extend` and `find_hold` said that 2 s were left. The hold had expired.

**Cause.** The coordinator judges an answer's age when it ends the operation, on the client's own thread if the runtime is busy. Nothing counted the time until the caller read it. The simulator has no such gap.

**Fix.** Each answer carries the moment at which the coordinator gave it. If half of the hold's time has gone since, `detach` starts the ttl again, and `extend` asks once more. A detach that fails so, or is dropped meanwhile, is undone as a cancelled one is. `find_hold` subtracts the whole call's time, as the other clients do.

**Cost.** One reading of the clock for each operation.

**Test.** `no_answer_that_is_read_late_vouches_for_a_hold_that_has_run_out`.
