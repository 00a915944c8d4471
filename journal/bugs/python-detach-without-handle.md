# A Python `detach` that gave no handle could still keep its seat

**Found by** reading. The rows stayed locked for the whole ttl, and nobody could resume them.

**Cause.** A first detach whose answer is lost is undone by settling its token. A transaction that had only written had no token yet, and a client that was closed during the call could no longer ask.

**Fix.** `detach` gets a token first, as `commit` does. `close` gives up the detaches that are under way before it waits for rollbacks.

**Test.** `test_a_first_detach_that_gives_no_handle_keeps_nothing`.

**Cost.** One more round trip for a detach with writes and no lock.
