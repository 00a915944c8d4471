# A flipped byte in a table stopped the node

**Found by** CI: `random_bytes_flip_under_running_nodes` failed once, with a node down. Run 28 at a time, it failed in 8 of 168 runs. Each time the node had exited with "holds data that this release does not understand: Unrecoverable".

**Cause.** The library reports a table of contents that it cannot parse as `Unrecoverable`, before it has checked any sum. That was taken for an unknown format, which is fatal. The code is the same in 0.5.0.
How that read passed the check of the footer was not traced.

**Fix.** It counts as damage, like a block's header that cannot be parsed, and is mended from the peers. The same loop then failed in none of 102 runs.

**Test.** That test shows it only in some runs. Its failure now prints the end of each node's log. No test aims at the very byte.
