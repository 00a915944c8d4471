# A shard's new leader restarted an oracle on given-up disks

**Found by** an independent tester, a model, who checked [the fix for given-up disks](given-up-disks-serve.md).

**How it showed.** The meta group's two old disks came back, and the other nodes had restarted. Timestamps went back by 20 s, a sold seat on a healthy shard read as absent, and a named snapshot was missing.

**Cause.** Such an oracle is silent while it is half a week behind a timestamp that somebody has seen. But each new leader of a shard asks it to advance past that shard's ceiling, and it obeyed at any distance.
It then looked current, and issued from an idle shard's ceiling, below other shards' commits.

**Fix.** Outside a repair, an advance of half a week stops the oracle instead. That needs no format. A healthy shard asks for none, since its ceiling is within seconds of an issued timestamp.
A restore moves the oracle by another request, which is committed before any shard sees such a timestamp.

**Cost.** Restarting every client and node no longer makes those disks serve, since the shards' logs remember. If the good disk is gone, it takes another recovery, from one of the old ones.

**Second fix.** Each new leader on the old disks still issued old timestamps until a shard's leader or a client had shown it a later one. Waiting for every shard at each election would let one shard's outage stop the cluster.
From format 8 on [the map lists every recovery](../listed-recoveries.md), so nobody who knows of it takes such a timestamp, and the old disks resign once they have the map.
`two_given_up_disks_of_the_meta_group_issue_nothing_before_a_shard_has_told_them` failed until then.

**Test.** `a_shards_log_stops_two_given_up_disks_of_the_meta_group_until_another_unsafe_recovery`, which also takes both ways out. In the earlier test the only shard was on the old disks too.
