# After a long cut from the meta group, new holders lose their snapshots

**Found by** an independent check of [couriers](shard-cut-from-meta.md), with a history of 10 s. A shard had been cut off for over 11 min. A holder that began there, and was paused for 45 s, then read `too_old`. No answer was wrong.

**Cause,** by reading. The meta group takes a shard that has been silent for so long to have no open transaction. Couriers let it go on opening them, but do not carry its pins.

**Fix.** Nothing needs to be carried. While a shard is silent, the window moves on but stays 10.5 min behind, which covers any lease or hold of a transaction that is too young to have a pin.
An older one is pinned by its coordinator, which lets go after a detach. So while a shard has been away for over 30 s, the meta group logs what coordinators let go, and keeps it for 11 min.

Carrying the shard's report would not have been enough: a holder who pauses at once leaves nobody to carry it. Nor would counting a carried timestamp as a sign of life, since a transaction can bring its own.

**Test.** `a_paused_holder_keeps_her_snapshot_however_long_her_shard_has_been_cut_off` and `a_hold_keeps_an_old_snapshot_however_long_its_shard_has_been_cut_off`.

**Cost.** For as long as a shard is away, the others keep 10.5 min more history. They kept as much in the eleventh minute before, so the peak is the same. No format has changed.
