# Elections kept all history while a shard was down

**Found by** reading the fix for [collected snapshots](collected-snapshots.md).

**How it showed.** With one shard down and a new meta leader every 200 s, no other shard collected anything, and their disks would have filled.

**Cause.** A shard that is away is waited for for 11 min, and each new leader counted those from when it took office.

**Fix.** The meta group logs which shards are away, and since when.

**Tests.** The stories `p3_elections_do_not_prolong_the_wait_for_a_silent_shard` and `p3_a_hold_keeps_its_snapshot_in_its_primarys_second_absence`.

**Cost.** One small effect in the meta group's log when a shard has been away for 6 s, and one when it is back.
