# A drop that had returned dropped the name's next snapshot

**Found by** an independent tester, which is a model. A job dropped a name and gave it to a new snapshot. A gateway that had been cut off for 4 s then completed its copy of the drop: 2 to 18 of 60 names were lost, in 8 of 9 runs.

**Cause.** The meta group's `Drop` names the snapshot's timestamp, which makes a late copy harmless. But `DropSnapshotRequest` had only the name, and the gateway looked the timestamp up whenever it got through.

**Fix.** Python and TypeScript look it up themselves, as Rust does, and send it with every try. It needs no format.

**Cost.** One more round trip to the gateway. Clients of 0.4.0 send no timestamp, and keep the bug.

**Why the tests missed it.** No conformance case let a gateway finish a call that its client had given up.

**Test.** `late_calls.a_late_drop_leaves_the_names_next_snapshot_alone`.

## The rest of its kind

**Found by** reading. Three late copies still did harm:

| Late copy of | Did |
|---|---|
| A drop | Freed a name that had since been given to the very same snapshot again |
| A `keep` | Brought back a name that had been dropped, with its old snapshot, so the next `keep` was refused |
| `drop-consumer` | Forgot the name's next run, which then began at the present and skipped commits |

**Fix.** Each carries a timestamp that was issued during its call. A name stores the latest of its keeps', and an earlier drop spares it. `drop-consumer` is refused if the name has been opened since.
The meta group's leader remembers its last 256 drops, and gives a keep that may be older a new timestamp to ask again with, as for [a watch's opening](late-opening.md).

Logging the dropped names was not chosen. It would spare the second try after an election, but needs a bound too, and so the same second try.

**Cost.** It needs format 7, and one more call to the meta group. Python and TypeScript get the timestamp with the list. For those of 0.4.0 the gateway takes it, which fences only the gateway's own copies.
A `keep` that has failed can still take effect afterwards, like any call whose outcome is unknown.

**Tests.** `raft_nodes/late_calls.rs`, and `test_a_late_drop_leaves_a_name_that_was_given_to_the_same_snapshot_again`.
