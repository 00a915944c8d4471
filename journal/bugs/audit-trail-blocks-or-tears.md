# A blocked audit trail said nothing, and a full one tore lines

**Found by** an independent tester (a model), on real processes of 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| The trail was a pipe whose reader had stalled, and nothing was logged | Only a write that returned an error was reported | A second thread reports a line that has waited for 5 s. So does `audit_delay_seconds`, since the log may share the blocked standard error |
| At an orderly stop, an operator's deletion was then in no line | The stop gave up after 2 s in silence | It writes the rest to standard error. The first of those lines may also reach the file, under the same number |
| A line that filled the disk ended in the next file after a rotation | The file was opened anew in mid-line | The part is cut off again, and the whole line is repeated |
| After a restart the next act was glued to such a part | The file's end was never looked at | A newline goes first, at a start or after a failure, if the file lacks one |
| Each `status` of an operator wrote a `get` | It reads the marker of an unfinished restore | A read of that key alone is no act |
| A refused drop of another's snapshot had no line, and a refused watch of another's consumer had one only under the gateway's certificate | Both fail as `invalid`, which is no refusal of access | Nodes and gateways know the two by their messages. Another kind of error would have changed what programs are told |

**Cost.** One more thread, which wakes every 5 s.

**Tests.** `a_blocked_trail_is_reported_and_its_last_lines_go_to_standard_error`, `the_use_of_anothers_snapshot_or_consumer_is_recorded_under_its_caller`, `a_line_that_fills_the_disk_leaves_no_part_behind` and `an_act_is_not_glued_to_half_a_line_and_status_is_no_act`.
