# One tenant could end another's hold

**Found by** an independent check of limited certificates. The holder of `tenant/6868/` settled a hold of `tenant/1290/`, given its token.

**Cause.** A transaction's number has a 24-bit hash of its certificate's prefixes, and those two have the same.

**Fix.** `certs` records each set of prefixes with its scope, and gives a set whose hash is taken a free scope, which the certificate names. The record begins with the certificates that are in the folder. A longer hash would have had to come out of the transaction's counter, and would have changed every stored token.

**Test.** `prefixes_whose_hashes_collide_cannot_end_each_others_transactions`.

**Cost.** Two certificates that collide already do so until the later one is issued again.
