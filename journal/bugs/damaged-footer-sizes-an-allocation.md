# A damaged footer of a new table could size a huge allocation

**Found by** reading the fix of [a flipped byte that stopped a node](flipped-table-stops-the-node.md). It has not been seen on real processes.

**Cause.** The manifest's sum of a footer is taken from the file, just after it was written. A byte that had flipped by then passed that check. The library allocates room for the number of sections that the footer
gives, up to four billion, before it checks its own sum. A failed allocation ends the process.

**Fix.** The store checks the table of contents against the sum that was written with it, before the library sees it. A mismatch is damage.

**Test.** `a_table_of_contents_that_cannot_be_parsed_is_damage`.
