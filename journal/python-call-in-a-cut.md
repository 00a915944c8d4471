# A Python call timed out after a cut that was shorter than its timeout

**Found by** an independent tester of the latest fixes. With a 30 s lease and a 10 s timeout, a holder called `get` as a cut of 8 s began.
Two seconds after the cut had ended it got "gateway has fallen silent", and its transaction was over.

**Cause.** TCP resent the call after about 12.6 s. [The detour](python-cut-detour.md) had reached the gateway and kept the lease, but the call took no notice of it.

**Fix.** The detour's first ping tells how long the cut lasted, and TCP waits at most as long again. A call now waits until then, if the detour still hears the gateway, and for no more than twice `timeout`.
Counting the detour's pings as word from the gateway would have been simpler, but a call on a dead connection would then wait two leases.

With `nft` dropping packets for 8 s, 0 of 3 holders committed before, and 3 of 3 after, also with the cut in either direction alone. A call in a cut of 12 s still times out.
On a connection that died while the gateway stayed in reach, a call failed after 10.0 s.

**Test.** `test_a_call_waits_for_tcp_to_resend_after_a_cut_but_not_for_ever`.

**Cost.** A call on a connection that a cut has killed takes up to twice `timeout` to fail. The detour starts after about 3 s, so a connection that dies without a cut looks like a cut of that length.
That delays the error only with a `timeout` under about 6 s.
