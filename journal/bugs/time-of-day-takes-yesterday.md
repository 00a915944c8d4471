# `restore --until 14:02` took yesterday's 14:02

**Found by** an independent tester, a model, on 0.5.0.

**How it shows.** A continuous backup is a day long, and its follower stopped just before today's 14:02. `--until 14:02 --prefix seat/` exits with 0, and deletes the day's sales.

**Cause.** The day was the one on which the backup covered that time, whatever the present was.

**Fix.** It is the last time that the clock showed it, as for `--at`, and the backup must cover that. It must also lie within 12 hours. Otherwise an operator whose own zone is ahead of the machine's would get yesterday too. A backup of several days now takes a time of day, which it used to refuse.

**Cost.** An older moment needs its date.

**Tests.** `a_time_of_day_is_never_of_another_day_that_the_backup_covers`, `a_restore_takes_no_time_of_day_for_yesterdays_unless_that_was_lately`.
