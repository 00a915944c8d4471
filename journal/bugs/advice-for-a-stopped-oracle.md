# For a stopped oracle, `status` named a command that was always refused

**Found by** an independent tester, a model, who checked [the fix for given-up disks](given-up-disks-serve.md).

**How it showed.** `status` said `far later timestamps`, and advised `accept-risk`. That answered that no replica was waiting for proof.

**Cause.** The reason was new, and got the general advice for a replica that is recovering.

**Fix.** It has its own advice: start the node that the recovery went on from, or else recover again from one disk. That costs nothing.

**Test.** `an_oracle_that_later_timestamps_have_stopped_is_not_sent_to_accept_risk`. No test had read the advice for this reason.
