# An unfinished restore of 0.5.0 lost its rows with a ttl after an upgrade

**Found by** an independent tester (a model), on real processes.

**How it showed.** A restore of 0.5.0 was interrupted, and the cluster was upgraded and finalized. The new `restore` went on with it, and reported 12,200 rows. The 200 with a ttl of 20 s were gone.

**Cause.** [Ttls stop](rows-expire-in-an-unfinished-restore.md) only in a shard that the new build has closed. The repeat trusted the record, and did not load those rows again.

**Fix.** `finalize` refuses and names the restore, as it does for earlier releases and as the manual said. The new build goes on with no restore before `finalize`.
To load such a restore again from its start would need a mark in the record, and one that had loaded everything may have opened shards already.

**Cost.** That restore must be done again in a new cluster, finished by 0.5.0, or given up.

**Test.** `no_cluster_is_finalized_with_an_unfinished_restore_of_0_5_0`. The only test of this kind had a cluster of 0.4.0.
