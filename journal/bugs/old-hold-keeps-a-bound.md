# A hold from before format 8 kept a deleted row's key

**Found by** a model that read the journal, where it was noted and never tried.

**How it shows.** A hold that 0.4.1 had first detached never sealed its reads, since a resumer's next handle is of the same kind as its last. The key at which one of its scans had stopped stayed in the nodes' files for as long as the hold, also past the erasure of that row.

**Fix.** Its next detach saves [outlines](../outlined-scans.md), which need no handle. That takes format 9.

**What is left.** Such a hold keeps its bytes if it is only ever extended. To outlast an erasure it must be extended daily for a week, and through two upgrades. Nodes cannot rewrite what a client has saved.
So does one that began under a scoped certificate, when a resumer without that scope detaches it: a node must be able to judge its keys.

**Test.** `a_hold_keeps_no_key_at_which_its_scan_has_stopped`, which now has such a hold too.
