# A dead holder's row stayed unreadable while two shards were cut apart

**Found by** an independent check of [couriers](../shards-cut-apart.md). A reader reached both shards, yet its `get` failed as unavailable. Once twelve clients that reached only the row's shard kept calling it,
and once 3,000 holders had died together.

**Cause.** A waiting reader was only one of the shard's callers. It calls once, so those who keep calling took all eight places in each round. And when it had a place, its row came up in the order of all errands, 128 a second.

**Fix.** When a promise is overdue, the readers that are parked for it are told directly, in turns as rivals are. Each is told about up to 64 of the holders that its read waits for.

**Test.** `a_reader_is_made_a_courier_however_many_others_keep_calling` and `a_reader_is_told_of_its_own_rows_ahead_of_thousands_of_errands`.

**Cost.** While a primary does not answer, each 0.5 s about 256 more coordinators are told in all, or three for each holder that is being read. Otherwise nothing is sent.

[One scheduler with batches](../batched-errands.md) has since replaced this way of sharing out errands.
