# `finalize` overlooks an old dashboard, and an idle old client

This is open.

**Found by** an independent tester, which is a model. `finalize --dry-run` said that it would go ahead while an old `dashboard` ran, or an old Rust client that had been idle since the nodes restarted. Both would then be shut out.

**Likely cause.** The command learns of old clients from the nodes' connections and from the holders of locks. These two hold no lock, and seem to have no connection that counts at that moment. That was not traced.

**Tests.** `an_upgrade_waits_for_an_old_dashboard` and `an_upgrade_waits_for_an_old_client_that_has_been_idle_since_the_restarts`, which are expected to fail. `.ci/next-format` runs them.
