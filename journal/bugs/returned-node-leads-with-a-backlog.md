# A node that had returned was handed the lead while its store was behind

**Found by** an independent tester (a model), as a lead on real processes of 0.5.0. A node came back after 45 s, under 40 MB/s of writes. In two probes, 46 and 74 writes were then refused as `overloaded`.

**Cause.** A follower called itself fit if its store had lately made progress, however large its backlog was. A leader refuses work from 32 MiB on.

**Fix.** A follower tells its leader that it is fit only if it would not refuse work, for its backlog or for [the node's budget](../one-memory-budget.md). It stands for election as before, so no failover is later.

**Test.** `a_follower_is_not_handed_the_lead_while_its_backlog_would_make_it_refuse_work`.
