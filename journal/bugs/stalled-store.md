# A leader whose store could not flush never gave way

**Found by** an independent check of disks. With the leader's table syncs hung, its shard refused all work for as long as that lasted.

**Cause.** The real store shows every write at once, so only a backlog of 128 MiB counted as a stall. New work is refused well before that. The simulator's store hides its writes when it stalls, so it never showed this.

**Fix.** A backlog for which work is refused, and that has not shrunk for 2 s, is a stall. It also makes a follower unfit. The usual 300 ms would have moved leaders in every bulk load, since one flush can take longer.

**Tests.** `a_leader_whose_store_shows_its_writes_but_cannot_flush_them_gives_way`, and `a_leader_whose_store_flushes_slowly_stays` for the other side.

**Cost.** Two comparisons in each tick.
