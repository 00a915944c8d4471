# Half a piped script committed

**Found by** an independent check of the command line. `begin`, `take account/ann 100`, `add account/bob 100`, `commit` gave Bob 100 that Ann did not have. A script that ended inside a transaction exited with 0.
Reading showed that a `begin` line that was not UTF-8 let the writes after it commit one by one.

**Cause.** Only bad input kept a piped transaction from committing.

**Fix.** So does any failed write, and a failed `lock` until its keys have been locked after all. A failed read changes nothing that a script writes, so it does not count.
The shell cannot tell a script from a program that reads the answers, since a slow script looks like one. Such a program says so with `--commit-despite-errors`.

A later check of the clients found that `being` still let the writes after it commit one by one: a mistyped `begin` was told by an edit distance of 1. No distance is right, so from a pipe
any line that does not start with another statement's verb now counts as a failed `begin`. A person at a terminal sees the error, so there the guess remains.

**Tests.** `a_script_commits_without_a_take_or_a_lock_only_if_it_is_told_to`, `a_script_never_commits_part_of_a_transaction`, `the_writes_after_a_mistyped_begin_do_not_commit_one_by_one`.

**Cost.** A program that goes on after a failed `take`, or with another key after a failed `lock`, needs the flag. So does one that writes outside a transaction after an unknown statement.
