# A snapshot that is named during a replay is listed as kept

Open. **Found by** an independent tester, which is a model.

**How it shows.** `leasehold snapshot NAME` succeeds while a continuous backup is restored. Afterwards `snapshots` gives it its full time, and reads of it rightly fail as `too_old`.

**Cause.** A shard's `Unkept` names only the snapshots that its retention has lost, and not those that `Superseded::affects`.

**A possible fix,** not yet tried: name those too, once the replay has ended. The restore's own snapshot dates from the replay's start, and must stay usable.

**Test.** `a_snapshot_that_is_named_during_a_replay_is_not_listed_as_kept`, which is expected to fail.
