# Behind a gateway, a cut that is shorter than the lease can end it

**Found by** [fault tests that drop packets](python-cut-detour.md). This is open.

**Without the keep-alive session.** The lost echo waits in the application's kernel, which may not resend it for as long again as the cut. TCP delivers nothing that is behind it.
So until then the gateway reads the same from this application as from one that was paused just before its echo: nothing. The paused one must not commit after a lease, so neither can.
TCP's acknowledgements do not tell them apart, since a paused process's kernel sends those too. Only the application can go round the wait, with a new connection or `TCP_RTO_MAX_MS`.

**With it.** A lease counts from the last sign of life, which may be an interval before the cut. To count from later would let an application that was paused just after that sign commit after more than a lease.
So one interval is lost in any design. The rest of the 2 s is the time to dial, to be pinged, and to get the echo to the shard. More frequent pings and dials would narrow both, and close neither.

**Tried, and not kept.** Pings four times a second. Python holders had leases of 5 s, and `nft` dropped their packets, inbound or both ways, from eight points between two pings. On a busy machine this many of 16 could commit:

| Cut, s | Up to 3.5 | 3.75 | 4 | 4.25 | 4.5 |
|---|---|---|---|---|---|
| A ping each second | 16 | 15 | 10 | 8 | 5 |
| Four | 16 | 16 | 16 | 16 | 14 |

So that narrows the gap from 1.5 s to 0.75 s, and does not close it. Each ping and echo visits the coordinator once for every open transaction, on the thread whose [delays end leases](large-commits-end-leases.md) that P5 does cover.
Four times that work seemed the greater risk. I did not measure it.

P5 asks for a round trip in each fifth of the lease, so it does not cover these cuts.

**Test.** `a_lease_outlasts_a_shorter_cut_that_loses_its_echoes` is expected to fail.
