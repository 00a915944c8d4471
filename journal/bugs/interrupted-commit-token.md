# The shell's interrupted commit gave no token

**Found by** an independent check of the command line. After a signal, a commit without an answer was `unknown`, and there was nothing to ask `outcome` with.

**Cause.** The shell dropped the transaction together with the call.

**Fix.** It keeps the transaction, and asks it what is known: the token, the commit, or that nothing was sent.

**Test.** `an_interrupted_commit_is_unknown_and_not_a_refusal`.

**Cost.** None.
