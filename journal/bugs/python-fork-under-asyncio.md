# A forked child ended its parent's holds

**Found by** an independent check of the clients. Under asyncio, a child that only called `sys.exit()` got the parent's transaction rolled back.

**Cause.** The child wrote to the connection that it had inherited, in two ways. `asyncio.run` ends by cancelling every task, and gRPC's own tasks then cancel their calls. And Python's exit collects the calls, whose finalizers cancel them too.

**Fix.** In a child, the inherited calls cannot be cancelled, send nothing, and are never collected. A first attempt kept them in a module's variable, which Python clears at exit.

**Test.** `test_it_works[fork_under_asyncio]`.

**Cost.** None. A child that goes on running its parent's event loop still shares that loop's descriptors, which asyncio does not support.
