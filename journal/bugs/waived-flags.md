# Flags were accepted and ignored

**Found by** looking for the cause of the dry run that restored, in the other commands.

**Cause.** clap stops requiring a flag once one that conflicts with it is given (`Validator::is_missing_required_ok`). So `certs --revoke A --name B` revoked only A, and `bench --outside-faults --nodes 3` excused lost leases on a cluster without faults.
`bench --loaded` and the flags of `chaos` for a running cluster were let through in the same way. `watch --keep` and four flags of `bench` had no effect without another, and never said so.

**Fix.** clap never waives a required group, so a flag that has conflicts is required through a group of its own. The other five now require their flags.

**Test.** `no_flag_lets_another_go_without_what_it_requires` tries every pair of flags of every command, so it covers later flags too.
