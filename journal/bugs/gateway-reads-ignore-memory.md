# Reads ignore a gateway's `--memory-mib`

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

With `--memory-mib 64`, 100 simultaneous `batch_get` calls took a gateway to 1,500 MiB, and 300 scans to 1,190 MiB. Nothing was refused. A gateway that is killed for its memory ends all its open transactions.

**Cause.** Only read. A get fetches 128 rows at a time and a scan a page, and neither takes room for them (`gateway/src/reads.rs` and `scans.rs`). The values of locked rows do not count either.

**A possible fix.** Take room before each fetch, as watches do, and size a get's parts by bytes.

**Test.** `known_issues.scans_stay_within_a_gateways_memory`.
