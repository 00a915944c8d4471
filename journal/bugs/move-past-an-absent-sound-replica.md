# A move copies damage although a sound replica was only briefly away

**Fixed** by [mending ranges](../mending-ranges.md).

**Found by** an independent check of [the fixes for damaged moves](move-deleted-a-sound-row.md), in three runs of three, also on the build before the last of them.

**How it shows.** The leaving replica and one peer are damaged, and the third is down for 2 s as the drain begins. The newcomer gets the damaged files, so the row is sound on one disk where it could have been on three. No row is lost.

**Cause,** by reading. The damaged peer leads and fails while no follower has a store, so it keeps its own and later hands the shard to the leaving replica. That one may send its files to a newcomer, although the sound replica has had no turn.

**No fix was tried.** It was found too late to check one, and [an attempt at the turns](turns-of-damaged-replicas.md) had just kept shards from their third copy.

**Test.** `a_move_copies_no_damage_although_the_sound_replica_was_briefly_away` is expected to fail.
