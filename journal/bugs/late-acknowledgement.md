# A stopped watch's late acknowledgement undid a replay

**Found by** an independent tester, which is a model. A gateway was cut off for 4 s just after it had taken an acknowledgement. The client repeated that at another, closed, and replayed the name from the start.
The first gateway then completed its copy, and the name's next run skipped the rest of the replay: 19 or 20 of 40 names in each of three runs. In TypeScript it also took no fault: a watch was stopped by its signal, and the replay opened at once.

**Cause.** The meta group ignores an `Advance` whose sender last heard from it before the name was opened. But a gateway built a new `Subscription` for each `Acknowledge`, learned the time from the first answer, and called again. So that fence never applied to a client of a gateway.

**Fix.** The client keeps that timestamp, `heard`, and sends it. The gateway uses no other, and answers `stale` with a newer one. Only the client repeats the call, while its watch is open or the application waits.
The acknowledgement on closing is never repeated with a newer one, as in Rust. TypeScript also opens a name only after its client's closing watches of that name are done, or a plain restart would get commits again.
It needs no format, so it works before `finalize`.

A gRPC deadline, which Python sets, only narrows the window: the gateway's request may already be on its way to the meta group.

**Cost.** An acknowledgement takes one call to the meta group instead of two. If another watch has just opened under the name, a closing one's last commits may come again.
Clients of 0.4.0 send no `heard`, and keep the bug.

**Why the tests missed it.** The simulator has no gateways, and no conformance case let a gateway finish a call that its client had given up.

**Tests.** `late_calls.a_late_acknowledgement_does_not_undo_a_replay`, and TypeScript's "a name's next run comes after the last acknowledgement of one that its signal has stopped".
