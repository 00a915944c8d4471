# A flipped byte in a table stopped the node

**Found by** CI: `random_bytes_flip_under_running_nodes` failed once, with a node down. Run 28 at a time, it failed in 8 of 168 runs. Each time the node had exited with "holds data that this release does not understand: Unrecoverable".

**Cause.** The library reports a table of contents that it cannot parse as `Unrecoverable`, before it has checked any sum. That was taken for an unknown format, which is fatal. The code is the same in 0.5.0.
A new table's footer is summed as it is read back from the file, so a byte that has flipped by then passes the check of the footer. That is a way there, but the failed runs were not traced.

**Fix.** It counts as damage, like a block's header that cannot be parsed, and is mended from the peers. The same loop then failed in none of 102 runs.

**Tests.** `a_table_of_contents_that_cannot_be_parsed_is_damage` flips the very bytes. The first test shows it only in some runs, and its failure now prints the end of each node's log.
