# One node's unusable TLS files failed every backup

**Found by** an independent tester, a model. After half a renewal the node kept its old files and served. But each `backup` failed, and a continuous one ended at its next base. 0.4.0 has it too.

**Cause.** A node's job made its client from the folder, and not from the files that the node had in use.

**Fix.** The client starts from the node's files. It gets a copy, because a refused client takes up another authority at once, which a node must not. It costs nothing.

A continuous backup still ends, loudly, when a base fails for a cause that does not pass. Going on would hide that `--retain` has stopped working.

**Why the tests missed it.** Those of renewals made no backup.

**Test.** `a_node_does_its_jobs_although_its_new_files_are_unusable`.
