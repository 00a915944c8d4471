# A commit that never had a lease failed as `expired`

**How it showed.** In recorded runs under faults, 8 commits failed as `expired`, and no node had logged an expiry. The log is rate-limited, so that proved little.
A judge that compared every such error with the logged verdict then found 2 in about 1,100 seeds. Both were 0.6–1.1 s into a lease of 2 s, and their verdict was "never opened". The records of the 8 are gone, so that they had this cause is likely, and not shown.

**Cause.** A commit without earlier locks opens its record beside its prewrites. The primary refused that request as stale, and the answer was lost. It turns a repeat away as `LockLost`, which the coordinator took for an expiry.
Nothing had committed, so only the reason was wrong. But the application saw a failure, where the first answer would have made the commit start over by itself.

**Fix.** That answer to an identity that has not opened counts as "never opened", as the refusal would have. A lock call already started over.

**Tests.** `a_commit_that_never_had_a_lease_starts_over_and_is_not_told_that_it_expired`. Every seed now checks that nobody is told `expired` of a record that never opened.
