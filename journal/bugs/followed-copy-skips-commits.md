# A followed copy of a backup lacked commits, and passed its check

**Found by** an independent tester, a model, on 0.4.0. A restore exited with 0 and had none of 50 confirmed orders.

**Cause.** The original began `base.2` while it was being copied, so the copy had that but not the end of `changes`. When the copy began its own second generation, later, it adopted that base. No reader checked that a base's commits begin at or before it.

**Fix.** `--follow` refuses a place that has a generation beyond its commits, and names the files. It does not delete them, since they may be all that is left of those moments. A base is never adopted if it is older than the point at which its generation has just begun.
A reader checks that each base joins its commits, and each generation the one before, and names what does not. Each generation now opens with an empty entry that says where it begins, which 0.4.0 reads too.

**What 0.4.0's files cannot show.** Where a generation begins is known from the one before it, or from its first entry if that has a commit. If `--retain` has deleted the one and the other is empty, only that entry's end is known. If that is after the base, the generation is refused as doubtful, and `--incomplete` overrules that.

**A short gap cannot be told, so it is doubted too.** 0.4.1 allowed two seconds, since a sound first entry ends within one. Take a base at 1.0 s, and a first entry that ends at 1.4 s with no commit. In a followed copy the commits begin at 1.2 s, and a sale at 1.1 s was in the generation that has been deleted. In a sound backup they begin at 0.9 s, and nothing was sold.
An entry stores only its parts, its end and some readings of the clock, and a sound backup that was paused for 0.2 s has the same readings. The base and the manifest say nothing of where the commits begin. So both leave the same files, and both now need `--incomplete`. Only the first generation keeps the allowance, since it has no other run's base to adopt.
`--follow` takes a new base at once if its newest generation does not show its own start, also while the one before is still there to vouch for it. So the doubt ends with the moments that 0.4.0 wrote.

**Cost.** One more entry for each generation.

**Why the tests missed it.** They copied only backups that had stopped.

**Tests.** `a_copy_that_has_a_later_base_without_the_commits_before_it_is_followed_only_without_that`, and in the backup crate `a_base_and_commits_that_do_not_join_are_named_and_offer_no_moment_across_the_gap` and `commits_whose_start_is_not_stored_are_in_doubt_if_their_first_entry_ends_after_the_base`.
For short gaps, `a_gap_of_under_two_seconds_is_in_doubt_too` and `a_backup_that_cannot_show_its_start_is_doubted_and_gets_a_new_base_at_once`.
