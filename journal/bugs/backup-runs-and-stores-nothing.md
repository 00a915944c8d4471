# A continuous backup ran on and stored nothing

**Found by** an independent tester, a model, on 0.4.1. A session token expired, which AWS answers with 400, and the process waited for ever. With a wrong region it did so from its start, with no consumer that an alert could have watched.

**Cause.** Only 401, 403 and 404 counted as refusals, and all else as an outage. A refusal of a node reached the command as an outage too, so a first base could be tried for ever while the commits kept the consumer current.

**Fix.** The list is turned round. An outage is a request without a whole answer, a status that says to try again (408, 429, and 499 or above but for 501 and 507), or one of five such error codes. Anything else is a refusal, an untrusted certificate too. So is a conflict: one with another request passes within the minute that a refusal is given, and a tester found that a lasting 409, or 412 for an object that is not there, was waited out for ever.

| When | A refusal | An outage |
|---|---|---|
| At the start | Ends it at once | Is named at once, and ends it after a minute |
| Later | Ends it once they add up to a minute | Is waited out |

A node reports a refusal as such, from format 8 on. So it does if it has never been able to connect, as when the endpoint is `localhost`. The command believes that only while the storage answers its own request.

**Weighed.** Waiting for ever at the start would spare a restart during an outage. But a mistyped endpoint looks the same, and nothing would report it.

**Tests.** In `crates/backup/check-s3`, `a_service_that_cannot_hold_a_backup_is_named_at_once` and `a_follower_ends_after_a_minute_of_refusals_and_outlasts_a_longer_outage`. Also `only_a_minute_of_refusals_ends_a_follower`.
