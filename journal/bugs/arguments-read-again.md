# A client sent other bytes than it was given

**Found by** an independent tester, a model. Five TypeScript `put`s shared one buffer, the connection broke once, and all five rows got the last value. Reading every call of both clients found the rest.

| Call | Cause |
|---|---|
| The client's `put`, `delete` and `add`, in TypeScript, and in Python with a `bytearray` | The copy was made inside the work that `run` repeats |
| TypeScript's `run` | Each attempt read `options.signal` again |
| Python's blocking calls, with a generator that reuses what it yields | Only the outer list was copied. With a sliding window of seats, `lock_first` locked the last window and answered 0. |
| Python's `lock_first`, with one buffer for several expectations | Its cache took the same object for the same bytes |

**Fix.** Each call copies all its arguments before it first waits, and each item of a generator before it asks for the next.

An asyncio call still begins only when its coroutine first runs. Copying sooner needs plain functions that return coroutines, which `inspect` and `unittest.mock` would no longer take for async ones.

**Why the tests missed it.** Only one changed a buffer, after a transaction's `put`. The TypeScript driver now overwrites its buffers after every call of the conformance suite.

**Tests.** `a_write_that_is_repeated_sends_what_it_was_given`, `test_a_generator_may_reuse_what_it_yields` and "a later attempt has the signal that the call was given".

**Cost.** One more copy of the key and value in TypeScript's `put`, and of each group in Python's blocking `lock_first`. Neither was timed.
