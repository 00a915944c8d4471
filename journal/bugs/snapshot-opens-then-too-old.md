# A snapshot opened, and then was `too_old`

**Found by** an independent tester (a model), on real processes of 0.5.0.

Named snapshots had outlived the history window. Each was opened, and its name was dropped just afterwards. One in 60 then failed as `too_old`. [A long night](../a-long-night.md) had predicted it.

**Cause.** The coordinator pins it 50 ms after the opening. Until then the meta group kept only timestamps that were inside the window (`meta/src/past.rs`).

**Fix.** The opening call keeps it for a round of the shards' reports, if a name or anybody's pin still has it. If only the last round's memory of a pin does, the call fails as `too_old`.
So asking again and again keeps nothing for ever, and no call is added.

**Test.** `a_snapshot_stays_readable_although_its_name_is_dropped_as_it_opens`.
