# An abort by key could miss the hold

**Found by** an independent check, by reading. A story confirmed the listing behind it.

**Cause.** A row that a resumer had prewritten was listed as the resumer's. If that one had just given the hold back, `abort KEY` found it rolled back already and said that its locks were free, while the hold kept the row.

**Fix.** A row that both have is listed as the hold's.

**Test.** The story `p2_a_row_of_a_hold_is_listed_as_the_holds`.

**Cost.** None.
