# `import --overwrite` of a scan erased a sale

**Found by** the model that fixed [the same in `restore`](overwrite-erases-a-sale.md), as a lead. A test on real processes confirmed it.

**How it showed.** A seat was in a basket during `scan --json`, and was then bought. `import --overwrite` of that scan replaced the sale with the published row, which has a ttl of 1 s.

**Cause.** A scan prints a published row as an ordinary one with that ttl.

**Fix.** Into a cluster that has rows, `import` leaves out such lines as a restore does, and says how many. To refuse them would stop the import of nearly every scan of a busy shop.

**Cost.** An application's own row with a ttl of 1 s is left out too.

**Test.** `an_import_among_other_rows_writes_no_published_row`.
