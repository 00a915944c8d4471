# `--intact` was believed for a disk that was known to be old

**Found by** an independent check of the operator's tools, by reading, and then shown in a unit test. The repair rolled back no hold and ended no consumer, although commits were lost. It took an operator's false word.

**Cause.** To count the good logs, a replica left out its peers' bad disks, but not its own. Reading showed a second way: a bad disk that had begun a repair called itself unproven and reported itself
as proven, although it had yet to catch up. If a good disk then died, a second `--intact` counted the bad one.

**Fix.** No bad disk counts. It stays bad, and reports that, until it has caught up or a repair has given up what it lacks.

**Wrong guess.** The first such fix was undone, because a true folder also counts as bad once its node has started on another copy. I hoped to tell those from old ones, but nothing does. A true folder is behind
the marker that the copy has written, and a peer that has recorded the copy's start cannot know whether the copy went on to commit with the third replica.

**Tests.** `an_operator_cannot_vouch_for_a_disk_that_is_known_to_be_old`, `vouching_for_a_meta_disk_that_is_known_to_be_old_spares_no_name_and_turns_no_timestamp_back` and `an_old_disk_stays_old_after_an_unsafe_recovery_that_gave_nothing_up`.

**Cost.** A repair from a true folder that was put back ends every hold and consumer, although it loses nothing. The fault `two-bad-disks` of `chaos` vouched for such a folder. It now puts the peers back too, so that none remembers the copy, and its checks are the same.
Its first ending is the test `a_true_folder_that_is_put_back_after_an_old_image_has_every_commit`, since `chaos` would need an excuse for the holds that such a repair ends.
