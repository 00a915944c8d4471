# Deleted large rows kept their space

**Found by** an independent check of disks. Orders had a large row and a small one. Eight history windows after all were deleted, 167 of 168 MiB were still there.

**Cause.** A flush estimates what its deletions free from a sample, which it took at strides of a power of two. With two rows for each order it always met the small one.

**Fix.** It samples at random, and looks up the first thousand deletions one by one. Looking up all would be exact, but a follower that had to read a cold row for each would fall behind in a bulk deletion.
It stays an estimate: a very rare large row among very many deletions can be missed until a later compaction.

**Test.** `deleted_large_rows_free_their_space_though_they_take_turns_with_small_ones`.

**Cost.** A flush of 100,000 deletions makes about 4,000 lookups instead of 100, by the formula. Overwrites cost as before.
