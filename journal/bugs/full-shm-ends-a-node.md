# A full `/dev/shm` ended nodes

**Found by** an independent tester (a model), on real processes of 0.5.0.

Nodes served until their marker needed another page. `split --to 128` then ended two of three, and did so again after their restart.

**Cause.** Any failed write of the marker's file was fatal, although losing a marker is always safe.

**Fix.** A write that finds no room cuts the file off at its place, so that nothing older is read in its stead, and the node goes on and logs that once. The same holds if there is no room for the file or its folder.
A lease clock lies behind the position, so losing one keeps the marker. Removing the file would have lost that, and also the lock that keeps a second process from running as this node. Other errors are still fatal.

**Cost.** A node that had no room for its marker starts as after a reboot.

**Tests.** `a_node_goes_on_without_room_for_its_marker` and `a_write_that_finds_no_room_leaves_nothing_older_in_its_place`.

## Open

An independent tester (a model) restarted all three nodes' processes while `/dev/shm` was full. No old disk counted, but the detached holds ended, as after a reboot of all three: the lease clocks are kept in the markers.
docs/holds.md promises that only a reboot does that. Room that is set aside when the node starts would cover a `/dev/shm` that fills later. That has not been tried.
