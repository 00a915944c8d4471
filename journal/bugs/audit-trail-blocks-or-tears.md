# A blocked audit trail says nothing, and a full one tears lines

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

The trail was a pipe whose reader had stalled. The node logged nothing, and at an orderly stop an operator's deletion was in no line.
A line that was half written when the disk filled ended in the next file after a rotation. After a restart the next act was glued to it.

**Cause.** Only read, in `service/src/audit/mod.rs`. It logs only when a write returns an error, and a stop gives up after 2 s in silence. It opens the file by name in mid-line, and never looks at its end.

**A possible fix.** Have another thread report an old backlog, and write that to standard error at a stop. Begin a torn line again, behind a newline.

**Tests.** `known_issues.a_node_whose_audit_trail_is_blocked_says_so` and `known_issues.an_act_is_not_glued_to_the_half_line_that_a_full_disk_has_left`.
