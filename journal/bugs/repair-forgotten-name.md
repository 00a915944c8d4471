# A consumer whose name a repair had lost began at the present

**Found by** reading, after the fix for [cursors across a repair](repair-cursors.md).

**How it showed.** A name was first opened while the meta group's good disk was down. After the repair the consumer came back without a cursor, was taken
for a new one, and missed every commit since its bookmark, with no error.

**Cause.** A new name and a forgotten one make the same request.

**Fix.** The end of the repair logs that names may be lost. From then on an unknown name that does not say where it begins is told `TooOld`, and is listed as lost. So it has
the remedies of any lost consumer: a cursor, a snapshot, or `drop-consumer`. The meta group now takes `--intact` for this. It finds that repair by the leap of
its term, and so still skips its timestamps.

Two other ways were weighed on paper. Recording each name on the shards fails with three nodes, where the same disks are lost. A refusal that ends after the longest `keep`
would let a consumer that returns later skip after all.

**Tests.** `a_consumer_whose_name_was_only_on_the_lost_disks_is_told_so`, `vouching_for_the_meta_groups_disks_spares_new_names_and_still_turns_no_timestamp_back` and
`after_an_unsafe_recovery_an_unknown_name_is_lost_until_it_says_where_it_begins_or_is_dropped`.

**Cost.** On a cluster whose meta group has had such a repair, every new name needs a place to begin at its first start, for good.

**A second check** saw `status` say that such a new name was behind, and its history given up. It now names the repair, as `a_name_that_an_unsafe_recovery_may_have_forgotten_is_not_said_to_be_behind` shows.
