# Long keys were all kept in memory

**Found by** an independent check of disks. With keys of 4 KiB, an idle node with `--memory-mib 32` had 317 MiB, and its stores took three times their rows.

**Cause.** Blocks and index partitions had 4 KiB, so each held one key, and the top of the index, which stays in memory, held them all.

**Fix.** Both grow to 16 times the longest key that the table has had so far. The same node now has 39 MiB, and 336 MiB of stores instead of 952.

**Test.** `long_keys_do_not_fill_a_tables_index`.

**Cost.** None for keys under 256 bytes. One longer key makes the rest of its table's blocks larger, up to 64 KiB, and cold reads of them slower.
