# A `begin` that shared its line let half a script commit

**Found by** reading. From a pipe, `put a 1; begin` was refused, and the writes after it committed one by one.

**Cause.** Only a refused line's first word decided whether it counted as a failed `begin`. `get a;begin` and `scan a; begin` were not even refused, and a `lock` outside a transaction failed without stopping the writes that relied on it.

**Fix.** Each part between semicolons is looked at. From a pipe, a refused line counts if it has a semicolon or a word like `begin` anywhere, and so does such a `lock`. A line that ends in `;begin` is refused.

**Test.** `a_begin_that_shares_its_line_or_is_missing_lets_no_write_commit_alone`.

**Cost.** A last word that ends in `;begin` needs quotes. A piped load of lone writes stops writing at such a bad line, until its next `begin`, `commit` or `rollback`.
