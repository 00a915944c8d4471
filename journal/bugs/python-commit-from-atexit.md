# An `atexit` handler could not commit

**Found by** an independent check of the clients.

**Cause.** `weakref.finalize` has an exit hook of its own, which broke the stream first.

**Fix.** The stream's finalizer does not run at exit. The socket closes with the process.

**Test.** `test_it_works[commit_from_atexit]`.

**Cost.** None.
