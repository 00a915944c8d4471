# Two given-up disks served beside nodes that started after them

**Found by** an independent tester, a model, who checked [the fix for given-up disks](given-up-disks-serve.md).

**How it showed.** A shard's two old disks elected a leader. The nodes that had logged the recovery started 2 s later, and never stopped it. A sold seat read as free, and an acknowledged commit was lost.

**Cause.** A node looked at its shards' fences once for each term that it heard of. The first greeting came before it had applied its logs, and the old leader's term never changed.

**Fix.** It looks at every greeting too. That needs no format.

**Cost.** For each leader that a greeting names, one look-up in each of the node's shards. It was not measured.

**Second fix.** A leader still served until another node had applied the fence and was then greeted, which happens once a second. From format 8 on [the map lists every recovery](../listed-recoveries.md), and a node that has that map gives the old leader no timestamp.

**Test.** `nodes_that_start_after_two_given_up_disks_have_elected_a_leader_stop_it`. The earlier test started the other nodes first. `nodes_that_start_after_two_given_up_disks_stop_them_at_once` failed until the second fix.
