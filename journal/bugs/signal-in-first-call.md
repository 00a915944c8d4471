# A signal in the first Python call hung the process

**Found by** CI, where `test_it_works[signal_handlers]` failed now and then, and traced by an independent check of the clients.

**Cause.** The first call made the client's event loop on the caller's thread, under a lock of asyncio. A signal handler that called the client at that moment waited for the same lock. A loop that lost the race to be the process's own was never closed, and printed an error at exit.

**Fix.** The loop is made on its own thread, which closes it if it loses. That thread is started with `_thread`, since `threading` also takes a lock that a new thread needs.

**Test.** `test_it_works[signal_in_the_first_call]` asks for the loop at each step of the first call in turn.

**Cost.** None.
