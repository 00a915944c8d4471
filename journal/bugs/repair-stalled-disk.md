# A repair gave up a good disk that had only stalled

**Found by** an independent check of the repair.

**How it showed.** One replica had rebooted with an older log, and another was empty. The good node stalled for 2 s while both were given
`accept-risk`. The older log won, and the 100 orders on the good disk were gone.

**Cause.** The command threw away the reports that a replica had, and gave the others 0.5 s to answer again.

**Fix.** It keeps the report of any replica that has answered in the 10 s before the command, and so waits for that log however long the stall lasts.

**Tests.** `a_disk_that_has_just_answered_is_not_given_up` and `a_disk_that_has_answered_is_given_up_once_it_has_long_been_silent`.

**Cost.** If that node has really died within those 10 s, the command must be repeated.
