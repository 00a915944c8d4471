# A local cluster's folder stayed locked for a moment

**Found by** a test that failed once on a loaded machine: `a_client_that_has_missed_the_rounds_…` stopped its cluster, and the next start found the folder in use.

**Cause.** A file lock lasts until every copy of its descriptor is closed. Another test's thread had forked, and its child had not reached `exec` yet. That is from reading: the failure itself was not repeated.

**Fix.** The cluster unlocks the file before it closes it. Nodes and backups hold their locks until their process ends, and start no programs.

**Test.** `a_cluster_starts_again_while_another_thread_is_starting_a_program` holds a child between fork and exec, and gets the same message without the fix.

**Cost.** None.
