# A node with a damaged WAL upgraded beside old peers

**Found by** an independent tester of the operator's tools. The node took disk format 4, and could then neither join nor go back.

**Cause.** The check of its peers reads their addresses from the WAL, and took a damaged WAL for one that has none.

**Fix.** It takes the last record of the node that comes before the damage in any segment. If there is none, the node knows no peer, and is like one with an empty folder.

**Test.** `a_folder_with_a_damaged_log_is_not_upgraded_early_either`. The fix costs nothing.
