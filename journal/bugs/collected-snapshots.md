# A live transaction's snapshot was collected

**Found by** independent checks of holds, limits and backups. A hold that was resumed within its `ttl`, a holder that was paused within its lease, and a backup that was cut off for 7 s all got `TooOld`. Some holds' commits did too.

**Causes.** Each was a time in which nobody pinned a timestamp that was still in use.

- A transaction can start at another shard's timestamp, below what its primary recorded. After a detach the primary pinned the higher of the two.
- A shard that had not reported for 15 s no longer held the safe point back, and a young hold is in nothing else.
- A coordinator's pins lapsed after 6 s, and only the meta leader knew them.
- A young snapshot has no pin, and the window moved past it while its holder was paused.

**Fix.** The primary pins the detach's own timestamp. Pins are logged, last 11 min, and are let go explicitly. One that is let go stays until every shard has reported since. The window is measured back from when each shard, and each holder of a running lease, was last heard from. A shard counts for 11 min.

Making a new meta leader wait for a pin's whole life would have needed no log. It would have stopped collection for 11 min after every election.

**Tests.** The stories `p3_a_hold_keeps_a_snapshot_from_before_its_record`, `p3_a_hold_keeps_its_snapshot_while_its_primary_is_away`, `p3_a_pin_outlasts_a_cut_and_an_election` and `p3_a_paused_holder_keeps_a_snapshot_that_it_has_not_pinned_yet`. Two older stories, in which history is collected without a silent shard, now wait for 11 min and one report instead of 40 s.

**Cost.** Up to 11 min more history while a shard is away, and up to a lease more while a holder is silent. A dead coordinator's old snapshots are kept for 11 min. Otherwise the window is a few seconds longer.
