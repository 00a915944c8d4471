# Large writes of cold rows stall the reactors

**Open. Found by** an independent tester (a model), on real processes of 0.5.0.

Four writers overwrote 5,000 rows in each transaction, on disks that gave 3,000 reads a second. 81 leaders were deposed in 30 s, and handoffs of other rows took up to 9.5 s. Twice as many rows in transactions of 200 caused no stall.

**Cause.** Only read. A call of over 64 KiB, values included, is not read ahead (`store/src/lsm/read_ahead.rs`). The reactor then reads about 1,000 rows itself, without a break.

**A possible fix.** Read ahead the keys of any call, in pieces, and bound a reactor's step by time.

**Test.** `the_cold_rows_of_a_large_write_are_read_ahead`.
