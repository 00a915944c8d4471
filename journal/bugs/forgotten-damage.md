# `status` forgot copied damage at a restart

**Found by** reading the fix that [copies damaged files](damaged-store-copies.md). Once the nodes that took a copy had restarted, `status` said healthy until a call reached the damage.

**Cause.** A replica knew only in memory that its store was such a copy.

**Fix.** The copy has an empty file that says so. That alone would never end: on real processes a damaged table of verdicts expired, and the store was then sound. So each start reads a marked store through in the background,
and takes the mark away if it meets no damage.

**Tests.** `copied_damage_is_still_named_after_restarts`, `a_copy_of_files_stays_marked_until_a_start_finds_it_sound`, and a restart of all nodes in `status_and_the_log_lead_to_a_backup_of_all_but_the_damaged_row`.

**Cost.** None without damage. With it, each start reads that store up to its first damage, and keeps the files that compaction replaces meanwhile.
