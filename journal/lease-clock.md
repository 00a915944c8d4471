# The lease clock across restarts

## The problem

Replicas run a shard's lease clock on their monotonic time, and take the highest reading that they hear.
A leader with no reading must expire every open lease, so the first design moved the clock past the last
logged reading by the longest lease.

Working through it before writing it gave two ways to take a live holder's locks:

- A shard is idle for an hour, and two replicas restart while the third is cut off. The new clock is ten
  minutes past the log, and the third's is sixty. When it comes back, the clock jumps and every new lease
  ends.
- A leader moves the clock on and is cut off before it logs anything. The others go on with the old clock.
  When it comes back, the same happens.

## The choice

A new clock starts at its leader's term times 2^32 ms, which no earlier clock can be near. Readings carry
the term of the last leader that served by them. Within an era the highest reading wins, and between eras
the later leader's does, even backwards.

The other option was to take the leader's reading always. That loses a message's delay at each election,
and seconds if a paused follower reads an old message, so elections would lengthen leases.

A first reading is taken only from a message that echoes the receiver's own start. An older message could
be of any age, and would give a paused coordinator that time back.
