# A full `/dev/shm` ends nodes

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Nodes served until their marker needed another page. `split --to 128` then ended two of three, and did so again after their restart. The message names the cause.

**Cause.** A failed write of a lease clock is fatal (`store/src/lib.rs`), although losing a marker is always safe.

**A possible fix.** Drop the marker, and go on.

**Test.** `a_node_goes_on_without_room_for_its_marker`.
