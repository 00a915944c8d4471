# Reads ignored a gateway's `--memory-mib`

**Found by** an independent tester (a model), on real processes of 0.5.0.

With `--memory-mib 64`, 100 simultaneous `batch_get` calls took a gateway to 1,500 MiB, and 300 scans to 1,190 MiB. Nothing was refused. A gateway that is killed for its memory ends all its open transactions.

**Cause.** A get fetched 128 rows at a time and a scan a page, and neither took room for them. Locked values and what transactions had read were bounded only by constants: 1 GiB and 256 MiB for each thread.
`held` gathered up to a million keys. And the Rust client's inbox limited only the number of the replies that waited in it, which added up to 110 MiB when 300 rows of 1 MB were locked at once.

**Fix.** Each has [a share of the flag](../memory-for-reads.md). The gets now add 35 MiB and the scans 36 MiB, and none is refused.

**Why the tests missed it.** The one test of a large read had one reader, and allowed it 480 MiB.

**Tests.** The conformance case `large_reads.they_stay_within_a_gateways_memory_and_hold_up_no_checkout`, for each kind of call, and `a_large_read_waits_for_others_and_a_small_one_for_nobody`.
