# With two good disks and a move, `status` advised an unsafe recovery

**Found by** two independent testers, both models.

**How it showed.** One disk was lost and another machine had rebooted, while a replica was to move. `status` named `accept-risk` without `--intact`, which ended every hold and the continuous backup.

**Cause.** It wanted good disks on most of the listed replicas, and the move's empty newcomer made those four. The nodes count only voters.

**Fix.** It counts the voters, as the replica that has committed most knows them. That costs nothing.

**Test.** `a_moves_empty_newcomer_does_not_count_against_two_good_disks`. The earlier tests of the advice all had three replicas.
