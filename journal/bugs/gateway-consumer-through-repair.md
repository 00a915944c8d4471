# A gateway told a repaired meta group where its stream had opened

**Found by** an independent check of the consumers' fixes. A Python consumer with `manual_ack` ran through a repair of the meta group, and restarted while it owed one acknowledgement.
It was told `TooOld`, or was given again all that it had ever acknowledged.

**Cause.** After a repair the meta group believes a running consumer about where it is. A gateway's stream knew only where it had opened, since acknowledgements come as separate calls.

**Fix.** A consumer reports the bookmark that the meta group last confirmed, if that is further than its own.

**Test.** `a_consumer_reports_what_others_have_acknowledged_for_it`.

**Cost.** None. The commits of up to 10 s before the repair may come again.
