# A child forked after `close` was refused

**Found by** an independent check of the clients, whose parent still had a watch or an error in a variable.

**Cause.** Either kept a gRPC call alive, and with it gRPC's threads.

**Fix.** Closing a client drops its watches' calls, and no error's traceback passes through a frame that has one.

**Test.** `test_it_works[fork_with_a_watch_and_an_error_kept]`.

**Cost.** None.

On busy cores that test still failed, in 65 runs of 600. The last call became garbage only after the one collection before the fork. Collection is now repeated while gRPC's threads run.

**A child could also hang for good.** gRPC ends its shutdown on a thread named `grpc_shutdown`, which outlives the others, and the client did not know that name. A child forked meanwhile never got an answer to its first call, presumably because that thread holds the lock that starting gRPC needs.
With 46 processes on 8 cores, `test_it_works[fork_after_closing]` failed 9 times in about 190 runs, and each time that thread was alive just before the fork. The client now waits for it too, and none of 321 runs failed.
