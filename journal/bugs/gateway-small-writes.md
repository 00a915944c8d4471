# Small writes took 14 times a gateway's `--memory-mib`

**Found by** an independent check of limits. With `--memory-mib 64`, transactions of 100,000 one-byte rows took a gateway to 903 MiB.

**Cause.** A write was counted by its size on the wire, both in its transaction and while its request waited its turn. So were a waiting request's keys.

**Fix.** Each counts as 192 bytes more.

**Tests.** `small_writes_count_as_what_they_take_in_memory`, and the small rows of `test_buffered_writes_are_bounded_and_the_room_comes_back`.

**Cost.** A gateway refuses small writes sooner. The largest transaction needs 84 MiB of `--memory-mib`, where it needed 64.
