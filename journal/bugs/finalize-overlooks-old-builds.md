# `finalize` overlooked an old dashboard, and an idle old client

**Found by** an independent tester, which is a model. `finalize --dry-run` said that it would go ahead while an old `dashboard` ran, or an old Rust client that had been idle since the nodes restarted. Both would then be shut out.

**Cause.** The command learns of old clients from the nodes' connections. A dashboard dials anew for each survey, so it is connected for milliseconds. A client dialled only when it had something to send.

**Fix.** A node lists a command as silent for 5 s after it has hung up. `finalize` waits that out and looks again, so a command that has ended is no obstacle. A client that has lost its last connection dials the meta group's replicas, once a second until one answers or the nodes shut it out.

**Cost.** `finalize` takes 5 s longer just after an old command. An idle client keeps up to three connections.
The first version began a new series of dials after each failed call, so they grew through an outage. A tester found that; `calls_that_failed_in_an_outage_leave_no_dials_behind` shows it.

**What no fix can reach.** The second half is in the client, so it protects the upgrades after this one. An idle Rust client of 0.4.0 sends nothing, and the 0.4.0 nodes that knew it wrote nothing down. No later build can tell it from one that has ended.
With the real 0.4.0, such a client's next call failed as `incompatible`. One that had an open transaction without locks got `unknown` for its commit, which had not happened. Nothing was lost, and one that held a lock was seen.
That ended with format 8, whose nodes admit no client of 0.4.0.

**Why the tests missed it.** Their old clients were always busy.

**Tests.** `an_upgrade_waits_for_an_old_dashboard` and `an_upgrade_waits_for_an_old_client_that_has_been_idle_since_the_restarts`, which `.ci/next-format` runs.

## Just after every node had restarted

**Found by** a tester (a model), once. It did not repeat: an old gateway, `watch`, `dashboard` and continuous backup were each named by about 70 dry runs in the 25 s after a restart.

**Cause,** by reading. A node forgets its clients when it restarts, and `finalize` could ask before they had dialled again.

**Fix.** It waits until each upgraded node has run for 5 s, and looks again.

**Cost.** Up to 5 s, just after a restart.

**Test.** `finalize_gives_old_clients_time_to_dial_nodes_that_have_restarted`.
