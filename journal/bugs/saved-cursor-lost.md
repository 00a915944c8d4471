# Open: a consumer that restarts from an unacknowledged cursor is lost on a quiet range

**Found by** an independent tester, which is a model. A `manual_ack` consumer saved a commit's cursor, stopped before `acknowledge`, and began again from that cursor. Nothing committed for `keep`, and it failed as `too_old` at its next reconnection.

**Cause.** The name stays before that commit, which the consumer is never given again, and so never acknowledges. A bookmark records only the quiet stretch that follows its own place.

**Options.** Neither was built.

- Take `since` for an acknowledgement. An application that reopens from `watch.cursor` with commits still in its queue would then lose them in a crash. That would trade a refusal for a skipped commit.
- Record a second quiet stretch, ahead of the bookmark, which keeps its cursor good after the name is lost. That changes the meta group's state, and what each client sends when it reconnects.

Meanwhile the manual says to acknowledge the saved cursor once the watch is open.

**Test.** `test_a_consumer_that_restarts_from_its_saved_cursor_follows_a_quiet_range` passes with that acknowledgement, and is expected to fail without it.
