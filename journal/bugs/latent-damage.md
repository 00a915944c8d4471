# A flipped bit on every replica took a shard down

**Found by** an independent check of storage. With one bit changed on each replica, in different rows, one read left the shard with a leader for 50 ms in every 5 s.

**Cause.** A leader whose snapshot met damage gave up its own store, also when it was the last. Each replica then reopened its store, led, tried a snapshot and gave up again.

**Fix.** If no follower has a store, the leader keeps its own, offers no snapshot for a minute, and logs the cure. The others take their stores up again meanwhile.

**Left.** Nothing mends such a shard but a backup and a restore, since a snapshot comes whole from one replica. A scrubber would find damage while the peers are sound. That is a feature, and was not built.

**Test.** `a_shard_serves_though_no_replica_can_give_a_whole_snapshot`.

**Cost.** None without damage.
