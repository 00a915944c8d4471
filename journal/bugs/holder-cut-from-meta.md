# A live holder that could not reach the meta group lost its snapshot

**Found by** an independent check of the fix for collected snapshots. Reads failed as too old, and the commit went through.

**Causes.** A later lock had moved the start timestamp, which only the coordinator knows.

- Its pins went straight to the meta group's nodes, and its heartbeats to the primary. So the lease lived on, and with it the window moved, while nothing pinned the snapshot.
- The window stands still while a holder is paused, but jumped to the present at the first renewal. A pin that came a moment after that heartbeat was too late.

**Fix.** A copy of the pins goes through the node outside the meta group that was heard from last, which relays it like any call. After a pause the window catches up at twice its pace.

Telling the primary the new timestamp was weighed on paper. It would have to be logged, and would miss a timestamp that a waiting lock call is about to move to, and a snapshot without a lease.

**Tests.** The stories `p3_a_holder_that_is_cut_off_from_the_meta_group_keeps_a_start_timestamp_that_has_moved` and `p3_a_holder_that_wakes_has_time_to_pin_its_snapshot`.

**Cost.** One more message a second from a coordinator that has an old snapshot. The history that a holder's silence kept goes over as long again, not at once.
