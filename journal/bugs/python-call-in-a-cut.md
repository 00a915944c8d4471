# A Python call timed out after a cut that was shorter than its timeout

**Found by** an independent check of the latest fixes. With a 30 s lease and a 10 s timeout, a holder called `get` as a cut of 8 s began.
Two seconds after the cut had ended it got "gateway has fallen silent", and its transaction was over.

**Cause.** TCP resent the call after about 12.6 s. The gateway's pings would have told the call to wait, but their own backoff was capped only at an eighth of the lease.

**A first fix** had the call wait for TCP while [the detour](python-cut-detour.md) heard the gateway. But a connection that is backing off and one that the cut has killed look the same from there,
so a call on the second took twice its `timeout` to fail. That broke the manual's promise, and is undone.

**Fix.** The gateway caps its backoff at a second, whatever the lease. Its pings then show within a second whether the connection lives, and a call that hears none fails at `timeout`.
A fixed cap [would end a connection after 15 unanswered probes](../gateway-liveness.md#leases-lost-to-a-shorter-cut), so after six of those the cap is an eighth of the lease again.

With `nft` dropping packets for 8 s, 0 of 3 holders committed with the old cap and without the first fix, and 3 of 3 with the new one. So they did with the cut in either direction alone, and with leases of 10 and 600 s.

**Tests.** `the_cap_is_a_second_however_long_the_lease_unless_probes_go_unanswered` and the two of `test_cuts.py`.

**Cost.** One `getsockopt` a second for a connection that has carried a lease of over 8 s. The cap needs Linux 6.15 at the gateway. Without it, a call is sure to survive only a cut of about half its `timeout`.
Carrying the call and its answer over the detour would work anywhere. It was not built: both sides would have to keep what they had sent, and drop the copies.
