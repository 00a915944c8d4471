# Abandoned baskets count as commits, and crowd dead holders out of the log

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

100 baskets that all lapsed raised `commits_total` by about 377, so a dead webhook looks like a running sale.
At 40 abandoned baskets a second, the logs named none of 10 dead holders.

**Cause.** Only read. Publishing rows and deleting them count as commits (`shard/src/leader/apply.rs`). A hold that ends is logged as `lease expired`, and shares that line's limit of 20 a second (`server/src/events.rs`).

**A possible fix.** Count the cluster's own commits apart, and give holds their own line and limit.

**Tests.** `a_basket_that_lapses_counts_as_no_commit` and `known_issues.an_abandoned_basket_is_not_logged_as_a_dead_holder`.
