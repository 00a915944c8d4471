# An old folder passed for current once it had been started twice

**Found by** an independent tester, on real processes.

**How it showed.** Two replicas that had committed a sale both went back to copies, without markers. The third, or the meta group, knew of a later start of one, so the shard should have waited for an operator.
If that node was started, stopped and started again before its peers, the shard served, and the seat was free. 0.4.0 does the same.

## Starts that nobody had checked counted

**Cause.** Every start raised the replica's counts. The copy's first start tied with the remembered one, and would have been refused. Its second was higher, and passed for the successor.

**Fix.** A replica whose record already says "unproven" keeps its last incarnation, and asks every voter for a report under that. Only then does it begin a new one, and ask again. So its counts never get more than one past what all voters have checked.

| Rejected | Why |
|---|---|
| Rejoin under the kept incarnation | A copy that was taken during the wait would share it, and nothing would fence off its twin |
| Each start names the one that it last rejoined with | It needs a new format, so it would protect nothing before `finalize` |
| Raise the count by a thousand on rejoining | A peer that dies just after its report misses that, and a crash loop gets there in the end |

**Cost.** Such a restart takes one more sync and round trip. It also cannot use a receipt, even if no peer heard the start before. Beside a dead replica, it then waits for an operator.

## The second old disk did not hear of the refusal

The new test found this, and it needs no second start.

**Cause.** Both old disks were up before the third replica. That refused the one that it knew to be old. But the other had heard the copy's start first, and ignored the third's different one with the same count. It rejoined before the copy had reported that it was bad.

**Fix.** A peer of which two starts with one count are known counts as a bad disk, until it begins a new incarnation.

## Tests

`an_old_folder_is_known_however_often_it_has_been_started`, and `a_meta_group_on_other_nodes_remembers_that_a_receipt_was_used_on_a_copy`.
The seeds missed both since they must lose nothing, and two old copies without markers are not always detectable.
