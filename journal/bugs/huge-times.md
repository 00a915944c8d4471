# A huge time in a flag made `init` panic

**Found by** an independent check of the operator's tools, with `init --wait`.

**Cause.** The time was added to a clock, which overflowed. Any flag that sets a deadline could do that.

**Fix.** The one parser of times refuses more than 10,000 years.

**Test.** `a_time_is_never_guessed`.

**Cost.** None.
