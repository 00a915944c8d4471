# A Python watch that was polled under a short limit got nothing

**Found by** reading, and by an independent check of the clients, which got 0 of 10 orders with `wait_for(anext(watch), 0.1)`.

**Cause.** Cancelling gRPC's read ends its stream, so each wait began from scratch.

**Fix.** The read is a task of its own, which the next wait takes over.

**Test.** `test_short_waits_keep_the_stream_and_add_up`.

**Cost.** A task for each message.
