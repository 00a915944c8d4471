# A shut-out client's commit did not say why

**Symptom.** An old client has a transaction open when `finalize` shuts it out. Its commit failed at once as `unknown`, and did not name the format. Its other calls fail as `incompatible`, and do.
A client whose certificate is refused, or whose cluster has been replaced, takes the same path.

**Cause.** The commit request may have arrived, so `unknown` is the true answer. But that error held only a token.

**Fix.** A client that knows that it is shut out does not send the commit. It rolls back, and fails with the cause. One that learns it during the commit puts the cause into the message of `unknown`.
In Rust that text is a hidden field of the token. Python and TypeScript name the last reason why no gateway could tell the outcome.

| Not taken | Why |
|---|---|
| Failing as `incompatible` | Any error but `unknown` promises that the transaction never commits |
| Only not sending the request | It misses a client that wakes from a pause and commits before it has dialled |
| A second field in `Error::Unknown` | It breaks every Rust program that matches `Unknown { token }`, as the manual tells it to |

**Cost.** A token is `Copy`, so each distinct cause stays in memory for the life of the process.

**Tests.** `a_commit_says_why_its_client_is_shut_out`, `a_commit_that_is_under_way_says_why_its_client_is_shut_out`, and `cuts.a_commit_that_no_gateway_can_settle_is_unknown_and_nothing_invites_a_retry`.
