# A dead consumer's stream undid its successor's step back

**Found by** an independent check of the clients. A consumer's machine died, so its gateway kept the stream. The successor replayed from an older place. Within 20 s the name was back where the dead stream had opened, and after a restart 194 of 200 commits were missed.

**Cause.** A watch repeats its place to keep its history. The meta group ignores one such report after the name has been opened again, but its answer makes the next one count.

**Fix.** A watch that hears of a step back, and has nothing new to report, takes that place for its own.

**Not chosen.** Never listening to an earlier run again. A gateway acknowledges without a run, and so may an application that has opened its watch anew. So an earlier run that is alive, and asks for more or acknowledges, still moves the name.

**Test.** `a_run_that_has_handled_nothing_more_does_not_undo_anothers_step_back`. `a_consumer_reports_what_others_have_acknowledged_for_it` had asserted the wrong report, and that half of it is now this test. The fix costs nothing.
