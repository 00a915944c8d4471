# Three alerts were missing, and one was false

**Found by** an independent tester (a model), on real processes of 0.5.0. The tester ran Prometheus with `deploy/alerts.yml`.

| How it showed | Cause | Fix |
|---|---|---|
| Starved nodes refused 62 to 83% of transactions, and in five of six runs no alert was pending | `leasehold_overloaded` is only a node's own shedding, and coordinators refuse most transactions themselves | `LeaseholdRefusingTransactions` counts the refusals of gateways and nodes. A Rust client has no gateway, so `LeaseholdOverloadedLeader` fires for a leader that has kept a window for minutes |
| A node that was cut off from its peers, but answered Prometheus, raised none | The rules knew a node's loss only by `up == 0` | `LeaseholdReplicaMissing` compares each group's ready replicas with the number that it should have, whatever keeps one away |
| An application's certificate with one day left raised none, and `status` did not name it | Only a process's own was reported | Nodes and gateways export the first end among their callers', and log the names every hour. Nodes also tell `status` |
| An intermediate authority with two days left raised none | Only the certificate and its root were read | The whole chain is |
| After a restore into fewer shards, `LeaseholdGroupWithoutLeader` fired for a day for those that were gone | The rule remembers every group, to name one whose replicas are all down | It uses that memory only while fewer groups have a series than the cluster has |

A window has a gauge of its own, and `status` does not show it, since a follower that is only late causes one too and nobody is refused then.

A caller's certificate counts while it has a connection, and for an hour after a handshake, since a job may hang up between two scrapes. Operators' are left out, because the manual advises 30 days for them.
The metric has no name in its labels, since a gateway's page is the same for every tenant.

PromQL cannot compare a label with a number. So if all replicas of a shard are down within a day of such a restore, the old cluster's further shards are named beside it.

Most of those refusals also [named a link as their cause](links-blamed-for-queues.md), on loopback.

**Tests.** `deploy/alerts.test.yml`, `a_node_says_that_it_throttles_while_coordinators_refuse_for_its_link`, `an_ending_certificate_is_reported_and_renewed_without_a_restart` and `a_certificate_ends_no_later_than_its_intermediate_authority`.
