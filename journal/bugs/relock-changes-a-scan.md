# A lock took a row out of a resumer's open scan

**Found by** an independent tester, which is a model, in recorded histories.

**How it showed.** A resumer unlocked a key that its hold published, opened a `scan_iter`, and locked the key again. A `scan` had shown the published row, and the open one did not.

**Cause.** After `unlock` the resumer read the published row like anybody else, and a lock hid it again. A gateway keeps rows for open scans only before writes and unlocks.
`unlock` also read the published row, and noted it as what the key had held. A seed of `publishing` showed that: a later owner's unseen write of the key could then never pass.

**Fix.** The row stays hidden from the resumer. That is the truth for it, since the hold keeps the key until it detaches or commits. It costs nothing.

**Tests.** The stories `a_resumer_reads_its_holds_write_or_nothing`, which had expected the row, and `a_withdrawn_row_counts_as_read_absent`. `a_resumer_that_withdraws_a_row_can_still_move` shows that a refresh overlooks the row too. The seeds' judge of reads had expected it too.
