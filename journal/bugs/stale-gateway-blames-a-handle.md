# A gateway of an earlier cluster called a good handle invalid

**Found by** an independent check of the clients. A cluster was made anew at the same addresses, and one of two gateways was not restarted. It refused the new cluster's handles, tokens and cursors as invalid, so a paid hold would have been refused, and Python never left that gateway.

**Cause.** The Rust client compared them with the cluster that it had joined, and asked no node.

**Fix.** Before such a refusal the client takes a timestamp. If that fails, the call fails as incompatible or unavailable, or for a token as unknown.

**Test.** `a_client_says_at_once_that_its_cluster_has_been_replaced`.

**Cost.** Refusing another cluster's handle, token or cursor takes a round trip, and needs the meta group.
