# Heartbeats waited for the handshake of their own connection

**Found by** a model that read the code for ways in which [the fleet](../fleet-8.md) could have lost 8 leases in one night. That loss stays untraced, and this is only the likeliest cause.

Eight is about what one coordinator had open at one shard: 750 transactions a second over 240 shards, each open for up to 2.5 s. A coordinator or a shard that stood still would have lost hundreds.

**Cause.** While calls flow, heartbeats ride on them, and the connection for heartbeats is not dialled. It is first needed when calls are slow or a zone is cut off. Its handshake takes three or four round trips, just as 400 coordinators all dial.
A heartbeat waited for that, although the connection for calls was open. With round trips of 0.8 s, which P5 covers, that can use up a lease.

**Fix.** Until its own connection is there, a heartbeat also goes on any that is open to that node.

**Why the seeds missed it.** A simulated connection has no handshake. That is still so.

**Test.** `heartbeats_do_not_wait_for_the_handshake_of_their_own_connection`, on real sockets.

**Also read, and not changed.**

| Suspect | Why not |
|---|---|
| A heartbeat behind a full window or a node's queue | It passes both. One that rides on a call is repeated on its own lane after half an interval |
| A restart just after an election | Followers send their notes again to each leader, and a heartbeat whose connection breaks is repeated within 50 ms if its lease is running out |
| A coordinator all of whose round trips take over an interval | It then keeps to one replica, which may be cut off. P5 does not cover it, and it would lose leases at many shards |
