# A Python watch failed for good after its event loop closed

**Found by** an independent tester, which is a model. A watch that was opened in one `asyncio.run` raised `RuntimeError` in every later one. And each loop that was closed by hand left a descriptor open: 317 after 300 reads.

**Cause.** On a new loop the client replaced its channels, but neither closed the old ones nor told its watches.

**Fix.** Watches drop their stream and open another, and the old channels are closed.

That alone still left 317 descriptors. gRPC never lets go of a future that it could not complete, and so keeps the task that waits for it, its call and its connection.
So the client also cancels the tasks that are left on the closed loop, as `asyncio.run` would have. None of them can run again.

**Cost.** None while a client stays on one loop. The descriptors go with the next garbage collection.

**Why the tests missed it.** They closed a client on a later loop, but read no watch there.

**Test.** `test_a_watch_goes_on_in_the_next_loop_and_closed_loops_leave_no_connections`.
