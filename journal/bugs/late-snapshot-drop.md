# A drop that had returned dropped the name's next snapshot

**Found by** an independent tester, which is a model. A job dropped a name and gave it to a new snapshot. A gateway that had been cut off for 4 s then completed its copy of the drop: 2 to 18 of 60 names were lost, in 8 of 9 runs.

**Cause.** The meta group's `Drop` names the snapshot's timestamp, which makes a late copy harmless. But `DropSnapshotRequest` had only the name, and the gateway looked the timestamp up whenever it got through.

**Fix.** Python and TypeScript look it up themselves, as Rust does, and send it with every try. It needs no format.

**Cost.** One more round trip to the gateway. Clients of 0.4.0 send no timestamp, and keep the bug.

**Why the tests missed it.** No conformance case let a gateway finish a call that its client had given up.

**Test.** `late_calls.a_late_drop_leaves_the_names_next_snapshot_alone`.

## Open: the same snapshot under the same name

A timestamp cannot tell two namings of one snapshot apart. So a late copy still frees a name that was dropped and then given to the very same snapshot again. Nobody needs that order, since `keep` extends a name by itself.
A fix would store with each name when it was given, and have `Drop` carry that. `test_a_late_drop_leaves_a_name_that_was_given_to_the_same_snapshot_again` is expected to fail.
