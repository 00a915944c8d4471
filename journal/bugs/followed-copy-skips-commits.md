# A followed copy of a backup lacked commits, and passed its check

**Found by** an independent tester, a model, on 0.4.0. A restore exited with 0 and had none of 50 confirmed orders.

**Cause.** The original began `base.2` while it was being copied, so the copy had that but not the end of `changes`. When the copy began its own second generation, later, it adopted that base. No reader checked that a base's commits begin at or before it.

**Fix.** `--follow` refuses a place that has a generation beyond its commits, and names the files. It does not delete them, since they may be all that is left of those moments. A base is never adopted if it is older than the point at which its generation has just begun.
A reader checks that each base joins its commits, and each generation the one before, and names what does not. Each generation now opens with an empty entry that says where it begins, which 0.4.0 reads too.

**What 0.4.0's files cannot show.** Where a generation begins is known from the one before it, or from its first entry if that has a commit. If `--retain` has deleted the one and the other is empty, only that entry's end is known. A sound one ends within a second of its base, so one that ends more than two seconds later is refused as doubtful, and `--incomplete` overrules that.

**Open: a shorter gap cannot be told.** Take a base at 1.0 s, and a first entry that ends at 1.4 s with no commit. In a followed copy the commits begin at 1.2 s, and a sale at 1.1 s was in the generation that has been deleted. In a sound backup they begin at 0.9 s, and nothing was sold.
An entry stores only its parts, its end and some readings of the clock, and a sound backup that was paused for 0.2 s has the same readings. The base and the manifest say nothing of where the commits begin. So both leave the same files, and a check that refused the one would refuse every quiet cluster's backup of 0.4.0.
Only the moments before the next base are affected. `a_gap_of_under_two_seconds_is_in_doubt_too` is expected to fail.

**Cost.** One more entry for each generation.

**Why the tests missed it.** They copied only backups that had stopped.

**Tests.** `a_copy_that_has_a_later_base_without_the_commits_before_it_is_followed_only_without_that`, and in the backup crate `a_base_and_commits_that_do_not_join_are_named_and_offer_no_moment_across_the_gap` and `commits_whose_start_is_not_stored_are_in_doubt_if_their_first_entry_is_long_after_the_base`.
