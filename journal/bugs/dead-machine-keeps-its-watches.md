# A dead machine keeps its watches' places

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

A machine with 150 watches died silently. Its replacement could open only 106 at that gateway, which takes 256. By the code that lasts about 11 minutes.

**Cause.** Only read. A gateway gives a silent connection up only after the longest lease, even if it has only watches (`gateway/src/worker.rs`).

**A possible fix.** At the limit, end the watch that has been silent longest. Its client resumes at no cost.

**Test.** `known_issues.the_watches_of_a_dead_machine_make_room_for_others`.
