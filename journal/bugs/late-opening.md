# An abandoned opening moved a name back

**Found by** an independent tester, which is a model. A gateway was cut off for 4 s just after it had taken `watch(name, since)`. The client opened at another, acknowledged a commit and closed.
The first gateway then sent its `Open`, and the name's next run got that commit again: 11 and 7 of 40 names.

**Cause.** Any `Open` with an earlier cursor counted as a replay, however old the request was.

**Fix.** `Subscribe::OpenUnlessStale`, in format 7, carries the sender's `heard`, as [an acknowledgement](late-acknowledgement.md) does. If the name has been opened since, the answer is only a new timestamp.
A gateway passes that on, and the application's own process tries again. The Rust client uses it too.

It cannot be done without a format. If a gateway first asked when the name was opened, its `Open` could still be the part that is late.

**Cost.** Opening a name that exists takes one more round trip. It holds only after `finalize`, and not for clients of 0.4.0.

**Why the tests missed it.** No conformance case let a gateway finish a call that its client had given up, and the simulator lets a run that opens by name get commits again.

**Tests.** `late_calls.a_late_opening_does_not_move_a_name_back`, and `a_late_opening_neither_steps_back_nor_fences_a_later_run`.
