# A row counted as lost while the log that could mend it was on its way

**Found by** `sick` 1112 at 7e761992. Its judge was then loosened, and a review of the journal (by a model) asked whether an operator could give such a row up for good.

The replay shows that nobody could. Two replicas had lost the row, and the third had set its old store aside at entry 50 of 86. The only log that reached it was on a node that lost large packets.

| Second | What happened |
|---|---|
| 12.1 | That node had been silent for 3 s, so the row was lost, as the manual says. The old store was never stranded. It awaited that node, and in that state `abandon-range` refuses |
| 14.18 | The node's link healed, and the others heard it again |
| 14.34 | It lent the log |
| 14.46 | The audit's call still failed as `damaged` |
| 14.53 | The leader heard that the old store was catching up |

**Cause.** The leader went by the borrower's last word that its lender was silent, although it heard that lender itself. The news took two probes of 0.2 s.

**Fix.** That word does not count for 3 s after the lender has come back. The judge is as strict as it was before.

**Cost.** If the lender answers the leader and not the borrower, calls on those rows wait for 3 s more before they fail.

**Test.** `a_row_is_not_called_lost_once_the_only_log_that_can_mend_it_is_back`. With this fix applied to 7e761992 the seed passes, and so do `sick` 1000 to 1299 on the code that has it.
