# Three alerts are missing, and one is false

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

The tester ran Prometheus with `deploy/alerts.yml`.

1. 62 to 83% of transactions were refused by starved nodes, and in five of six runs no alert about that was pending. Most refusals named a link as their cause, on loopback.
2. A node that was cut off from its peers, but answered Prometheus, raised none.
3. An application's certificate with one day left raised none, and `status` did not name it.
4. After a restore into a cluster with fewer shards, `LeaseholdGroupWithoutLeader` fired for those that were gone. By its rule that lasts a day.

**Cause.** Only read.

1. `leasehold_overloaded` is only a node's own shedding, and no rule reads the refusals that its windows cause in gateways. A coordinator blames every window on a link (`coordinator/src/router/window.rs`).
2. The rules know a node's loss only by `up == 0`.
3. The metrics cover only a process's own certificate.
4. The rule remembers every group for a day.

**A possible fix.** Rules on the gateway's errors and on missing replicas, a metric for the peers' earliest expiry, and a comparison with `leasehold_shards`.

**Tests.** The three files of `deploy/known-issues/`, `three_nodes_at_three_times_the_rate_refuse_buyers_for_their_queues` and `known_issues.status_warns_of_an_applications_certificate_that_ends`.
