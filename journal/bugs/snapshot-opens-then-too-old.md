# A snapshot opens, and then is `too_old`

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Named snapshots had outlived the history window. Each was opened, and its name was dropped just afterwards. One in 60 then failed as `too_old`. [A long night](../a-long-night.md) had predicted it.

**Cause.** The coordinator pins it 50 ms after the opening. Until then the meta group keeps only timestamps that are inside the window (`meta/src/past.rs`).

**A possible fix.** Pin it in the opening call.

**Test.** `a_snapshot_stays_readable_although_its_name_is_dropped_as_it_opens`.
