# A repair forgot a consumer's step back

**Found by** reading, and then shown in a unit test.

**How it showed.** A consumer opened its name at an earlier cursor, to be given those commits again, and only the meta group's lost disks knew of that. When it later opened by name alone, it went on from the good disk's
bookmark, and skipped the rest in silence. That happened even if it had run through the repair, since its acknowledgements were taken for late ones.

**Cause.** The repair doubted that a bookmark was far enough, but not that it might be too far.

**Fix.** After a repair the consumer's first word counts, whether that is a cursor or an acknowledgement. Until then an opening by name alone fails with `TooOld`, and the history is kept.
Going on from the oldest history instead would skip nothing either, but would give a name commits from before its beginning.

**Test.** `an_unsafe_recovery_that_may_have_lost_a_step_back_lets_no_name_go_on_from_its_old_bookmark`.

**Cost.** After a repair of the meta group without `--intact`, each stopped consumer needs a cursor or a timestamp once, although few will have stepped back.
