# The outline of a prefix was not exact

**Found by** an independent tester, which is a model, before any release had [outlines](../outlined-scans.md).

**How it showed.** The webhook of a hold that publishes failed with a lasting `conflict`, in two cases. A resumer had read a changed row again, in a prefix of over 1,024 rows. Or a basket had scanned a prefix that ends in the byte 0xff, and the row was outside it.

**Cause.** Each page of a scan was outlined by itself, so the bounds between pages were rounded, and a rounded read lifts no guard. And the end of a prefix such as `a\xff` is `b`, so the bounds' common beginning was too short.

**Fix.** An owner's ranges that adjoin to make a whole prefix are joined first. A prefix that ends in 0xff is its own stem.
Other ranges are not joined, since one outline of both can be sure of less than two are. So a long scan that is no whole prefix is still rounded at each page.

**Cost.** A detach that publishes sorts its scans.

**Why the tests missed it.** The unit test left 0xff out, and the seeds' judge had copied the rounding. It now excuses no prefix.

**Tests.** `a_prefix_that_is_read_in_pages_is_outlined_exactly` and `an_outline_is_never_wrong_and_is_exact_for_a_prefix`.
