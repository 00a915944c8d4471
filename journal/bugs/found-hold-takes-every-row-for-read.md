# A found hold could not commit over a row that it had never read

**Found by** an independent tester, which is a model, on real processes.

**How it showed.** A basket read a price and published itself. The checkout then wrote the order as pending. The manual's webhook, with `find_hold`, failed as a lasting `conflict` until the paid hold lapsed. The handle from `detach` committed.

**Cause.** The hold's reads were sealed under that handle's secret. A found one has only the nodes' hash of it, and took every row for read.

**Fix.** A hold that publishes [has no seal](../outlined-scans.md), so both handles have the same guards. That page has the cost. It takes `finalize`, and a hold from before it keeps the old rule.

**Tests.** The stories `p3_whoever_finds_a_hold_has_its_guards` and `a_scan_that_stopped_counts_alike_for_both_handles`. The tests of erasure now detach a hold that publishes too.
The seeds' judge had the old rule written into it, and `chaos` had no basket that read anything. Both now draw and judge the case.
