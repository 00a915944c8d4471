# The simulator did not know a copied folder before `finalize`

**Found** by `upgrading` seed 2, once other changes had shifted its faults. Two nodes were moved by copying their files, and their shards [waited for an operator](../copied-folders.md), as they must. The simulated operator never came.

**Cause.** The simulator counted a folder as a copy only if it had been settled at format 8, which was right while upgrades began at 7. They now begin at 8, where an unsettled folder shows a copy too.

**Fix.** Every copy counts, as in the other shapes. The operator's `--intact` is judged there as everywhere: it must lose nothing. Test: `the_promises_hold_through_an_upgrade`.
