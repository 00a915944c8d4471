# Two boots and a slow link to the survivor expired every hold

**Found by** an independent check of the core. Two machines booted while the third's packets took 450 ms, and a hold with five minutes left was expired.

**Cause.** A replica took a first reading of the lease clock only from a message under 0.4 s old. The two rejoined on the survivor's reports, threw its readings away, and started a new era.

**Fix.** A late reading plus the age of its message's echo is the furthest that the clock can have got. A replica keeps the lowest such bound, and serves by it if it is elected with nothing better. Followers do not use or spread it: the highest reading wins, so
that would shorten leases at every boot.

**Test.** `p5_a_hold_outlives_two_boots_and_a_slow_survivor`. `p6_a_stale_first_reading_does_not_set_the_clock_back` shows that the bound revives nobody.

**Cost.** In that case all leases lose up to one round trip with the survivor, where they used to end.
