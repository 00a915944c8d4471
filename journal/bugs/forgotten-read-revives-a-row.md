# A webhook revived an order that had been deleted

**Found by** an independent tester, which is a model, on real processes.

**How it showed.** A basket read `order/42` and published a seat. The order was cancelled by deleting its row. A webhook that had its handle from `find_hold` wrote the order unseen, and was refused, until the deletion had been compacted away. Then it committed.

**Cause.** A resumer that does not know its hold's reads takes every row for read, and took it for absent at the time. A row with no version then passed. The same held for any handle once the basket had read over 4 MiB, or made over 1,024 scans.

**Fix.** If such a row is absent when it is locked, the coordinator reads it at the time of the forgotten reads. The write fails if it was there, or if that time is too old to tell.

| Not chosen | Why |
|---|---|
| Have the shard refuse, by the oldest deletion that it keeps | It needs a new kind of expectation, and so would wait for `finalize` |
| Judge by the age of the reads | No clock says whether a deletion has been collected |
| A Bloom filter of the rows that were there | It is full just when it is needed, and does nothing for holds that exist |

**Cost.** One more round for such a write. After the history window, such a resumer must lock or read a new row before it writes it.

**Tests.** The story `p3_a_hold_that_has_forgotten_its_reads_revives_no_deleted_row`. The seeds' judge had excused exactly this case, and no longer does.
