# `status` advised a restore that was refused

**Found by** an independent tester, a model, on 0.5.0.

**How it shows.** An unsafe recovery takes a shard back to before its restore ended, so it is closed again. `status` says to run the restore again, and that is refused, also with `--overwrite`.

**Cause.** `status` gave the advice for an unfinished restore, although the record says that it has ended.

**Fix.** Both now give the same two steps, which reopen the shard and write its rows again. It costs nothing.

**Test.** `the_advice_for_a_shard_that_is_closed_after_its_restore_has_ended_works`.
