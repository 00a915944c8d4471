# A shut-out client's commit does not say why

**Partly fixed.** A client that knows that it is shut out no longer sends the commit. It rolls back, and fails with the cause: `a_commit_says_why_its_client_is_shut_out`.
What follows still holds for one that learns it during the commit. `a_commit_that_is_under_way_says_why_its_client_is_shut_out` is expected to fail.

**Symptom.** An old client has a transaction open when `finalize` shuts it out. Its commit fails at once as `unknown`, and does not name the format. Its other calls fail as `incompatible`, and do.
A client whose certificate is refused, or whose cluster has been replaced, takes the same path.

**Cause.** A shut-out client still sends each operation's first call, since that is how it finds out that the cause has gone. So the commit request may arrive, and `unknown` is the true answer. But that error holds only a token.

| Not taken | Why |
|---|---|
| Failing as `incompatible` | Any error but `unknown` promises that the transaction never commits |
| Only not sending the request | It misses a client that wakes from a pause and commits before it has dialled |
| A cause in `Error::Unknown` | That is the cure. It breaks every Rust program that matches `Unknown { token }`, as the manual tells it to |

**Meanwhile.** Asking for the token's outcome, which is the next step anyway, names the format. An upgraded client gets the answer.
