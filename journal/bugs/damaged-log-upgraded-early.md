# A node with a damaged WAL upgraded beside old peers

**Found by** an independent check of the operator's tools. The node took disk format 4, and could then neither join nor go back.

**Cause.** The check of its peers reads their addresses from the WAL, and took a damaged WAL for one that has none.

**Fix.** It takes the last record of the node that comes before the damage in any segment.

**A second check** found that this fix kept an old folder without `log/` from ever starting, since it took the missing folder for an error.

**Failed attempt.** That check also damaged the first record of a young WAL. Reading on past the damage changed nothing, as no later record had the addresses.

**A second fix.** A node that knows no peer is still known to them, and they dial it at least twice a second. So it listens for 3 s before it changes its folder, and exits if a node of another version calls. Clients do not count.

**Tests.** `a_folder_with_a_damaged_log_is_not_upgraded_early_either`, `an_old_folder_that_has_lost_its_log_knows_no_peer_and_opens` and `a_folder_whose_log_is_damaged_from_its_start_is_not_upgraded_early`. Their stand-in
for an old peer used only to answer, so nothing could have told that node of it. It now dials too, as the old build does. Beside two real nodes of the last release the node refused, with and without TLS.

**Cost.** The first start on an old folder without a readable WAL takes 3 s longer.
