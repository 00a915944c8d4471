# A repair at an upgrade's first start dropped all history

**Found by** an independent check of the operator's tools. The machines booted for the upgrade, one WAL was damaged, and `accept-risk --intact` ended the continuous backup and every cursor as too old.

**Cause.** An upgraded meta group has no marks of when its timestamps were issued, and logged its first only after the repair's leap. Earlier timestamps were then dated by their ticks, as a year old.

**Fix.** It logs a mark before any skip, if one is due.

**Test.** `an_unsafe_recovery_at_the_first_start_after_an_upgrade_does_not_age_the_history`.

**Cost.** None.
