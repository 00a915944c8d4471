# Rows expired within an unfinished restore

**Found by** an independent tester, a model, on 0.5.0.

**How it shows.** A backup has 200 rows with a ttl of 20 s. Its restore takes longer than that, or is repeated a minute later. It reports them as restored, and none is there.

**Cause.** A row's ttl ran from when it was loaded, although no application could read it yet.

**Fix.** The clock of a shard's expiry queue stands still from the entry that closes the shard to the one that opens it. Only to put off the sweeps would have deleted the rows as it opened.

**Cost.** That clock decides stored records, so all replicas must stop it alike. It takes an effect of format 9, and a restore into an empty cluster needs `finalize` first.

**Test.** `no_ttl_runs_until_the_restore_has_ended`, through a crash and a split.
