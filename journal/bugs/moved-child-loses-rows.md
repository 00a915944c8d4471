# A recovery dropped a split child's rows that were on the one good disk

**Found by** an independent tester, a model, by reading [the design of splits](../splits.md).

**How it showed.** A node missed a whole split, and then had the parent's only good disk. The child had lost all of its own. The parent's recovery dropped the child's rows, and the child had to be abandoned.

**Cause.** Release 0.4.0 already [bore the child again](../mending-across-a-split.md), but only on the parent's nodes that the map lists for the child too. If it had moved off them all, every fork was thrown away.
The first test of this passed without a fix, since one emptied node was listed for both, and forked the store that it had just been sent.

**Fix.** Such a node keeps its fork as a learner that the map does not list, the *reserve*. A learner's log can already win a recovery, and this one loses to every log of the first birth.
It never begins a recovery itself, and is deleted once the child serves without it. `status` names the `accept-risk` that uses it, and the command `abandon-shard` refuses while it could.

| Other option | Why not |
|---|---|
| Move the child to the good node first | The map stands still while the meta group is under repair, and that waits for the child |
| Bear the child with the parent's voters | A child that lives elsewhere would then be two groups |

**Cost.** The fork's files stay until the child serves. An operator who abandons the child before recovering the parent still gives those rows up.

**Tests.** `an_unsafe_recovery_keeps_the_rows_of_a_child_that_had_moved_away_and_lost_every_disk` and `a_childs_reserve_gives_way_to_any_disk_of_its_own`. No earlier test moved a child before losing disks.
