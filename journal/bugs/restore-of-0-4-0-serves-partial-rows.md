# A restore that 0.4.0 left unfinished served its partial rows

**Found by** reading the code.

**How it showed.** 0.4.0's restore was interrupted, and the cluster was upgraded with a stop. A sold seat that had yet to be written read as absent, as it did under 0.4.0.

**Cause.** 0.4.0 closed no shard, and left only the marker row, which is on one shard. The others could not know of it.

**Fix.** While the map's stored format is below 7, each node reads the marker as a client would, at every heartbeat until it finds none (`node/src/restore_marker.rs`).
Until the first answer its shards drop calls for rows, which coordinators repeat. While the row is there, or is lost, they refuse as a closed shard does. Nothing is logged, and no message is new.
`finalize` would end that, so it is now also refused while the marker's shard does not answer. It had gone ahead then.

**Not chosen.** Logging a closing on every shard needs the same wait until the marker is known, and a second step to undo it. Withholding timestamps or the map would also stop `status`, and the `delete` that is the way out,
and would not stop a read at an old timestamp.

**Cost.** Other clusters compare one number. One from 0.4.0 that is not finalized needs the marker's shard and the oracle once after each start of a node.
0.4.1's `restore` can no longer be relied on to finish such a restore, since the shards may take it for a program. The ways out are a new cluster, or deleting the marker.

**After 0.4.1's `finalize`.** That release went ahead while the marker's shard was down, and format 7 then ended the reads, so the partial rows were served again. Both releases write the same marker.
So the reads now go on until format 8, which is refused while the row is there. Only a node that founded its cluster in format 7 is spared them, since no other can tell that 0.4.0 never ran.

**Tests.** `nor_does_one_that_0_4_0_left_unfinished`, on three nodes, of which the one with the marker starts last, and `nor_does_one_that_0_4_1_has_finalized_since`.
