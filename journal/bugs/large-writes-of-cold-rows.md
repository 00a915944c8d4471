# Large writes of cold rows stalled the reactors

**Found by** an independent tester (a model), on real processes of 0.5.0.

Four writers overwrote 5,000 rows in each transaction, on disks that gave 3,000 reads a second. 81 leaders were deposed in 30 s, and handoffs of other rows took up to 9.5 s. Twice as many rows in transactions of 200 caused no stall.

**Cause.** A call of over 64 KiB, values included, was not read ahead. The reactor then read about 1,000 rows itself, without a break. Reading the code showed more of the kind:

- Nothing was read ahead for a serializable commit's check, a restore's lookups, `available`, a hold's counters, rows whose ttl is up, or the older versions that a snapshot needs.
- A scan was read ahead only as far as its limit, counting deleted rows.
- A store that had been warm met its first large call of cold rows on the reactor.
- With 32 MiB of calls waiting for the disk, the reactor read for itself.

**Fix.** `machine/src/read_ahead.rs` lists what each request looks up, once, for the store and the node.

- Threads read in pieces of 5 ms, and up to eight share a call.
- Calls for over 16 rows have their own threads and their own order. Otherwise a checkout would wait behind a batch job on the same gateway's connection.
- A call that looks up over 128 rows in one step is read ahead in any store. When too many long calls wait, the next is dropped, and its coordinator sends it again.
- The sweep of expired rows has each 4,096 read first.
- Waits for the disk count as work in a shard's slices, which bounds those by time.

A call that looks up only a verdict, such as a rollback, is still served at once: it costs at most one read, and is often part of a handoff.

On real processes the tester's script then deposed no leader, and its slowest handoff took 5.0 s with a lease of 5 s (one run, debug build).

**Cost.** In a warm store, a lock call or write of over 128 rows looks them up twice, once on another thread. Up to 17 more threads.

**Why the tests missed it.** A unit test asserted the limit. The simulator's stand-in for the read-ahead takes calls of any size, and its stores never block.

**Tests.** `the_cold_rows_of_any_call_are_read_ahead_whatever_its_size`, `a_warm_store_is_trusted_only_with_calls_that_are_small_or_read_in_slices`, `a_short_call_does_not_wait_for_a_long_one_of_its_connection`,
`long_calls_leave_room_for_short_ones_and_are_never_left_to_the_reactor`, and the shard's `cold_rows`.
