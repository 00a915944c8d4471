# A `begin` that shared its line let half a script commit

**Found by** reading. From a pipe, `put a 1; begin` was refused, and the writes after it committed one by one.

**Cause.** Only a refused line's first word decided whether it counted as a failed `begin`. `get a;begin` and `scan a; begin` were not even refused, and a `lock` outside a transaction failed without stopping the writes that relied on it.

**Fix.** Each part between semicolons is looked at. From a pipe, a refused line counts if it has a semicolon or a word like `begin` anywhere, and so does such a `lock`. A line with any verb right behind an unquoted semicolon is refused.

The first fix refused only lines that ended in `;begin`. An independent check got `scan a;begin transaction` and `get a;resume` past it. Inside a transaction `lock a; put b 1` likewise locked four keys, and the rest committed without that write.

**Tests.** `a_begin_that_shares_its_line_or_is_missing_lets_no_write_commit_alone` and `a_transaction_does_not_commit_without_a_statement_that_shared_a_line`.

**Cost.** A word such as `a;get` needs quotes. A piped load of lone writes stops writing at such a bad line, until its next `begin`, `commit` or `rollback`.

**Two gaps,** found by an independent check of the operator's tools. `scan` printed the key `k;` with the value `put` as two words that `put` then refused. Such a key is now quoted: `a_printed_row_reads_back`.
And a form feed hid a statement in a `lock` line. That is now refused, as in a comment, so a key with such a line break must be spelled with `\xNN` there.

`lock a;ptu b 1` still locks three keys. With its verb mistyped, nothing tells it from a line that means that.
