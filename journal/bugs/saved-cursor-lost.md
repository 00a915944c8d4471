# A consumer that restarted from an unacknowledged cursor was lost on a quiet range

**Found by** an independent tester, which is a model. A `manual_ack` consumer saved a commit's cursor, stopped before `acknowledge`, and began again from that cursor. Nothing committed for `keep`, and it failed as `too_old` at its next reconnection.

**Cause.** The name stays before that commit, which the consumer is never given again, and so never acknowledges. A bookmark recorded only the quiet stretch that follows its own place.

**Fix.** The meta group also records the quiet stretch from where a run began. It keeps history, and that cursor, as a bookmark does, and an acknowledgement of the cursor joins the two. A watch without `since` still goes on from the bookmark, or fails as `too_old`.
The Rust watch reports the stretch, also in a gateway. A Python or TypeScript watch that reconnects says where its stretch began, since the new stream cannot know. All of it needs format 7.

**Gaps in the first fix,** found by another independent tester. `status` called such a name current, and a second reopening past the stretch began it anew, so it skipped its commits with no warning at all. It is now listed by its bookmark,
and begins anew only after a refusal. An acknowledgement just past the stretch also dropped that, where it now joins it.

**Not chosen.** To take `since` for an acknowledgement. An application that reopens from `watch.cursor` with commits still in its queue would lose them in a crash. That would trade a refusal for a skipped commit.

**Cost.** One more field in `WatchRequest`. A client that does not set it keeps its cursor only for `keep` after its stream first breaks.

**Why the tests missed it.** They checked that such a name stays behind, and not for as long as `keep`.

**Tests.** `a_saved_cursor_stays_good_on_a_quiet_range_and_acknowledges_nothing`, in Rust and in the conformance suite, and `test_a_consumer_that_restarts_from_its_saved_cursor_follows_a_quiet_range`.

## On a range with commits

A third tester, also a model, showed that the stretch ahead helps only on a quiet range. A consumer that reads commits and acknowledges none for a whole `keep` is lost, and `status` says so. If it is then opened at a later cursor, the name begins anew there.

That is left as it is, and the manual now says it. It is the same request by which the runbook restarts a lost consumer, and the application has itself named the place. To keep such a name lost would keep no history for a consumer that saves each cursor with its result, which is the way that the manual advises.
