# Signs of life waited behind large commits and reads

**Found by** an independent tester (a model), on real processes of 0.5.0.

Twenty transactions in Go or Java each wrote 2,000 rows of 1 kB over 20 Mbit/s, and all expired.
Behind nginx or HAProxy's `http` mode, a holder in Python or TypeScript that read 50 rows of 1 MB over 20 Mbit/s lost its locks. So did one with a busy event loop on loopback.

**Cause.** Go and Java packed small writes into messages of 1 MiB, which an echo cannot pass.
A keep-alive session renews only the streams on its own TCP connection (`gateway/src/group.rs`), and those proxies give it another. A stream's own pings then wait behind its rows.

**Fix for commits.** Messages of 32 KiB, little unsent data in the socket, and [detours](../detours-in-go-and-java.md).

**Fix for reads.** The gateway [paces large answers](../pacing-answers.md) by the echoes of pings between their pieces. The older cases read over narrow links only without a proxy, or under long leases.

**Tests.** `neighbours.a_commit_of_many_small_rows_keeps_its_lease_on_a_narrow_link`, `neighbours.a_value_may_take_longer_than_the_lease_to_send` and `large_reads.they_keep_their_lease_behind_a_proxy_on_a_narrow_link`.
