# Abandoned baskets counted as commits, and crowded dead holders out of the log

**Found by** an independent tester (a model), on real processes of 0.5.0.

100 baskets that all lapsed raised `commits_total` by about 377, so a dead webhook looks like a running sale.
At 40 abandoned baskets a second, the logs named none of 10 dead holders.

**Cause.** Publishing rows and deleting them counted as commits (`shard/src/leader/apply.rs`). A hold that ended was logged as `lease expired`, and shared that line's limit of 20 a second (`server/src/events.rs`).

**Fix.** A shard's own commits, which include the deletion of rows with a ttl, are not counted. A hold's end is logged as `hold lapsed`, with a limit of its own.

**Tests.** `a_basket_that_lapses_counts_as_no_commit` and `metrics_show_a_holds_age_and_count_an_abandoned_one_as_no_expiry`.
