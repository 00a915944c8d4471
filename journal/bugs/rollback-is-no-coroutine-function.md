# `inspect` took asyncio's `rollback` for a plain function

**Found by** a model.

`inspect.iscoroutinefunction(txn.rollback)` was false, and so for `give_back`. A mock of a transaction then gave something that cannot be awaited, and a decorator would wrap them as blocking calls.

**Cause.** They note who calls them before their coroutine runs, so they are no `async def`.

**Fix.** `as_if_async` shows them as one. `inspect.markcoroutinefunction` would do, but needs Python 3.12.

**Test.** `test_mocks_and_decorators_take_every_ending_for_a_coroutine_function`.
