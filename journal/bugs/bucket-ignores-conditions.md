# A bucket that ignored conditional writes damaged a continuous backup

**Found by** an independent tester, a model, on 0.4.1. Two processes overlapped for 1.5 s, and each overwrote the other's journal entries.

**Cause.** `If-None-Match` and `If-Match` are all that keeps two writers apart. The manual asked for them, and nothing tried them.

**Fix.** Every backup to S3 first creates an object of its own, and sees each condition fail and hold. That is eight requests.

| Option | Why not |
|---|---|
| Repeat the first real write | By then it may have overwritten a running writer's entry |
| One fixed name for the trial | Of two that start together, one deletes it under the other, which then takes the service for faulty |
| Fail if the object can't be deleted | A backup without `--retain` works without that permission. Listings skip such leftovers instead |

**Test.** `a_service_that_cannot_hold_a_backup_is_named_at_once`, in `crates/backup/check-s3`.
