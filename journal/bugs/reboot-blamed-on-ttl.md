# A hold that a reboot ended was told that its ttl had run out

**Found by** an independent tester, which is a model. Three pods were re-created together, in about a second. A hold with ten minutes left then failed with "nobody resumed it within its ttl", which sends an operator after the webhook.

**Cause.** When every replica has lost its clock, the leader starts a new era, far above all deadlines. Holds then lapsed as any other does.

**Fix.** A hold whose deadline is of an earlier era gets the verdict `Rebooted`. Its kind is still `expired`, so webhooks refund as before, and its message and the node's log name the reboot. It waits for `finalize`.
Naming both causes in the old message needed no format, but would have put that doubt into every ordinary lapse.

**Tests.** The story `a_hold_that_a_reboot_has_ended_does_not_blame_its_ttl`, and the planted bug `reboot_blamed_on_ttl`. The seeds refuse that verdict while a replica has kept its clock.
