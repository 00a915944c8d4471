# A node with a damaged WAL upgraded beside old peers

**Found by** an independent tester of the operator's tools. The node took disk format 4, and could then neither join nor go back.

**Cause.** The check of its peers reads their addresses from the WAL, and took a damaged WAL for one that has none.

**Fix.** It takes the last record of the node that comes before the damage in any segment. If there is none, the node knows no peer, and is like one with an empty folder.

**A second tester** found that this fix kept an old folder without `log/` from ever starting, since it took the missing folder for an error.

**Failed attempt.** That tester also damaged the first record of a young WAL. Reading on past the damage changed nothing, as no later record had the addresses. Such a folder is upgraded. Either build would
rebuild it from its peers, so the way back is to empty it.

**Tests.** `a_folder_with_a_damaged_log_is_not_upgraded_early_either` and `an_old_folder_that_has_lost_its_log_knows_no_peer_and_opens`. The fix costs nothing.
`a_folder_whose_log_is_damaged_from_its_start_is_not_upgraded_early` is expected to fail.
