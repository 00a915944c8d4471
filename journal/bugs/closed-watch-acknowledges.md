# A closed watch repeated a stale acknowledgement, and undid a replay

**Found by** an independent tester, which is a model. A consumer was acknowledging commit 50 when its gateway paused for 3 s. It was closed, and a replay acknowledged commit 1. The name then went on at 51.

**Cause.** [The fence](late-acknowledgement.md) answered `stale`, with a newer timestamp. A call that the application had made was repeated with that, although its watch had closed meanwhile.

**Fix.** In all three clients a closed watch takes no newer timestamp, so neither that call nor a later one can pass the fence. They fail as `invalid`.

**Cost.** A worker that acknowledges through a closed watch fails once the name has been opened again. It must use the new watch.

**Why the tests missed it.** Their client had given the call up before it closed.

**Tests.** `a_closed_watch_acknowledges_only_until_another_has_opened`, and `late_calls.a_closed_watch_acknowledges_nothing_once_another_has_opened`.
