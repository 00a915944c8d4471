# A made-up verdict stopped a shard's commits

**Found by** CI. After the random calls of `no_bytes_from_a_client_harm_a_node`, a commit got no answer. With 24 runs at once it failed 68 times of 144.

**Cause.** The new request that carries a verdict round a cut did not pass the check that its timestamp was issued. With that kind of call left out, 16 runs of 16 passed.

**Fix.** It now passes [the checks of every request](carried-verdicts.md). That test shows it.

**Cost.** A limited certificate's verdict may wait for the oracle.
