# One refused request counted as damage

**Found by** an independent tester, a model, on 0.4.0. After one 403, `restore` advised an `--until` that brought back none of 20 sold seats from a whole backup. A continuous backup ended at the first 403, and every command gave up within 10 s of 503s while it opened its bucket.

**Cause.** Every error that was not an outage was damage. The first calls were not repeated.

**Fix.** A refusal, and a file that may not be read, are never damage. Once a bucket has served, its refusals are repeated for a minute, and before that they are mistakes in the settings and fail at once. A continuous backup does not wait longer, since only a restart can give it new credentials. The first calls are repeated like the rest. `--check` still fails at a part that it cannot fetch, and says why.

**Cost.** A wrong endpoint, or a policy that lacks one action, takes a minute to be named.

**Why the tests missed it.** Their proxy never answered 403 to good credentials.

**Test.** `a_passing_refusal_is_neither_damage_nor_the_end` in `crates/backup/check-s3`.
