# A script's `rollback` ended a hold that it was not meant for

**Found by** an independent tester, a model, who tried the shell.

**How it showed.** A script changed Ann's basket, and its `detach` was refused. Its next lines were to resume and cancel Bob's. The `resume` was refused since a transaction was open, and the `rollback` ended Ann's hold.

**Cause.** After a refused line the shell guarded `commit` and `detach`. In a resumed hold `rollback` destroys something too.

**Fix.** From a pipe, once a line that may have been meant to open a transaction has failed, `rollback` gives the open hold back and fails. After any other failure it still ends the hold, since the script then means this one.

Ending the transaction at the refused line was rejected on paper: a script that uses its locks as a mutex would lose them unawares.

**Cost.** A script with an unknown statement between `resume` and `rollback` no longer cancels its hold.

**Test.** `a_scripts_rollback_ends_no_hold_that_it_was_not_meant_for`. The earlier scripts each had one hold.
