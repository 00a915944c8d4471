# A reverse scan showed deleted rows

**Found by** an independent tester, a model, on 0.4.0 with no fault. After 3,000 rows of a prefix had been deleted, a reverse scan of it gave them all with their old values. A forward scan and `get` were right.

**Cause.** A scan jumps over *gaps*, which are long runs of deleted rows. In either order it began by raising its lower bound past a gap. A descending cursor uses that bound only to choose its tables. So a table of deletions that lay wholly in the gap was left out, and an older table that reached past the gap was read all the way down.

**Fix.** Only an ascending scan moves its lower bound. A descending one jumps when it meets the gap's first deletion, as it always did.

**Cost.** None. Nothing stored was wrong, and backups and the feed do not scan in reverse.

**Why the tests missed it.** The store's model test took only the keys from a scan, and asked `get` whether each was live. It now compares every value. The simulator has another store.

**Test.** `a_reverse_scan_that_ends_among_deleted_rows_shows_none_of_their_old_values`.
