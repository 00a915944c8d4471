# Behind a gateway, a shorter standstill ended live leases

**Found by** an independent check of the fix for [lost packets](standstill-with-lost-packets.md). All nodes were stopped for 3.2 to 3.9 s of a 5 s lease, where 4 s are promised. One to six of twelve Python holders expired each time, and no Rust holder.

**Cause.** A heartbeat renews a gateway's transaction only up to its application's last sign of life, which is up to an interval old. The heartbeat is up to as old again when the standstill begins.

**Fix.** The next sign shows that the application was alive when that heartbeat was answered. So the coordinator proves the rest of that renewal afterwards, as it does for [noted heartbeats](../noted-heartbeats.md),
once the lease is half gone. A lease still counts from no later than a sign of life and a heartbeat that arrived. A sign after a gap of over two intervals proves nothing, or it could revive a silent application.

**Rejected.** Letting a sign count for one interval more, which would free a dead application's rows that much later if its gateway died too. A heartbeat for each sign, whose number would grow with the applications.

**Tests.** `a_lease_that_is_run_for_another_outlasts_a_standstill_of_all_but_one_interval` and `a_sign_of_life_after_a_silence_adds_nothing_to_the_heartbeats_before_it`.

**Cost.** Up to 28 more bytes for such a transaction in a heartbeat, while its lease is running out.
