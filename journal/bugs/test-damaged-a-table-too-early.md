# A test looked for a table before its flush

**Found by** CI: `a_truncated_state_store` failed once with "B has no file with .table in its path".

**Cause.** It killed the node as soon as `status` was healthy, and expected a table. But a flush runs in the background at a low priority, and health does not wait for it.

**Fix.** The test waits until the node has such a file. What it damages and asserts is the same.
