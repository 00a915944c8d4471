# A repair went by old members

**Found by** independent checks of the operator's tools.

**How it showed.** A node that was being added had 100 orders on its disk, and the repair threw them away. In another run the
good disk had missed a node's removal, so the shard kept four voters, and stopped when any one node did.

**Cause.** Only voters' logs set a recovering replica's floor, and only voters stood for election. A leader added the voters that
the map lists, but removed one only during a move.

**Fix.** While a repair has no leader yet, learners' logs count, and a learner may stand. It wins and commits by the voters alone,
which is as safe as a leader that is being removed, and then transfers the group. A leader removes any member that the map does not list.

Reading showed a worse case, and so did an independent check of the repair. If the good disk had missed the replacement of both other voters, nobody could be elected. In a repair
such a replica now takes the map's replicas for its voters, and the first leader logs its members again.

**Tests.** `a_learners_log_counts`, `a_voter_whose_removal_was_given_up_is_removed_again` and
`a_good_disk_whose_fellow_voters_have_all_been_replaced_goes_on`.

**Cost.** During a repair a replica waits up to 0.5 s for a listed replica that does not answer.
