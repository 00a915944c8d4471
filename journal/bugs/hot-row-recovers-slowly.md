# A hot row recovers too slowly from a burst, on busy cores

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

After a burst of 10,000 payments a second for 5 s, a row that can do about 1,200 commits a second did 345 while its wait queue stood. It shows only in some runs, when other programs keep the cores busy.

**Cause.** Not traced. It may be [the starved hot row](../starved-hot-row.md).

**A possible fix.** None is known.

**Test.** None. The simulator's limits on packets do not show it, and on real processes it depends on the machine's load.
