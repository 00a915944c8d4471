# `accept-risk --intact` waited for a learner that could not lead

**Found by** an independent check of the repair, in the change that added the flag.

**How it showed.** A dead leader's last entry had reached only a node that was being added. The shard never elected a leader.

**Cause.** The learner's log set the floor for votes. A learner stands only in a repair that may lose commits, which this was not.

**Fix.** With a majority of intact disks only the voters' logs count, since they have every commit.

**Test.** `intact_disks_do_not_wait_for_a_learners_log`. **Cost.** None.
