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

## The first reading

An old message could be of any age, and as a first reading it would give a paused coordinator that time back. So at
first a reading counted only if its message echoed the receiver's own start.

That was not enough, and seed 81020292 showed a zombie that committed after 13 s of silence on a 2.5 s lease. A replica
restarted, and was paused before it had a reading. Messages with the right echo lay in its socket for 14 s. Meanwhile both
peers restarted, so the stale reading was all that was left of the clock. A cut that holds messages does the same.

| Option | Why not, or why |
|---|---|
| Add the receiver's uptime to the reading, as an upper bound | The highest reading wins, so that would end live leases on every replica. |
| Take a first reading only soon after the start | A replica that starts behind a cut would never get one. |
| Send a time and echo it in every message | Exact, but two more numbers in each message. |
| **Change the echoed number every 200 ms**, and accept the last two | Costs nothing on the wire, and bounds the age at 0.4 s. |

A replica whose round trips all take longer than that gets no reading. If it then leads, it expires every lease, which is
the safe side, and such a network is not one that P5 covers.

## Restarts within one boot

The clock lived only in processes. Two replicas that restarted while the third paused for 1.5 s ended a 60 s lease, and a restart of all three in 1.1 s ended every hold.

| Option | Verdict |
|---|---|
| Wait for the third replica's reading | It does nothing for a restart of all, and would stop a shard that has a majority. |
| Log the wall clock | A clock that is set back would revive a zombie. |
| Keep the clock's offset from the machine's boot clock beside the marker | Chosen. It is written only when the clock is set, and a restarted replica is then just one that was cut off. |

The setting is checksummed with the boot's identity and the process's time namespace, either of which moves the boot clock. The simulator's clocks now
belong to machines, not processes, and it checks that no lease ends before its length while no machine of its shard has booted.

An independent check of leases had shown what the old way cost: two replicas that restarted in turn, each behind a delay of 0.375 s, lost that much at every restart, and a holder that was paused for 13 s on a lease of 5 s committed.
Both checkers allowed a zombie the lease plus 8 s wherever a majority was lost, and so had passed it. `leasehold check` now allows the lease plus 2 s everywhere, and the simulator the lease, one interval and one late first reading.
