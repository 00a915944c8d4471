# A zombie was told that it might have committed

**Found by** an independent check of leases. A holder that had been paused for longer than the history window got `unknown` from a healthy cluster, and `outcome` said too old for ever.

**Cause.** Its primary had collected the rollback, and could not tell the first commit request from a repeat. Nor can the coordinator once it has sent one, since a relay may repeat it.

**Fix.** While its lease is in doubt, a coordinator asks the primary before it sends the commit. A record that is gone by then cannot have committed, so the error is `expired`.

**Test.** `a_zombie_that_had_sent_no_commit_knows_that_it_has_not_committed`.

**Cost.** One more round trip for a commit whose lease is in doubt. A pause of a whole history window that begins after the request has left still ends as `unknown`.
