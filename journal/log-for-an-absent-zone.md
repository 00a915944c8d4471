# How much log to keep for a replica that is away

## The problem

On four shards of virtual machines at 5,000 transactions a second each, a zone was cut off for two minutes. Replicas kept 128 MiB of log, or about 20 s, so all four needed a snapshot. Those took 37 to 92 s, from leaders that had no time to spare.
One leader then stepped down to even the load, a second after its snapshot was installed. Its successor had kept no log for that follower, and sent a second one.

## The choice

| Option | Verdict |
|---|---|
| Only the leader keeps more | Any change of leader loses it |
| Keep log for `--dead-after` | A follower does not know since when a peer has been away, and a time bounds no space |
| Stop keeping it once the peer needs a snapshot anyway | It is just the log that a successor needs after that snapshot |
| **Every replica keeps twice its store's size, within an eighth of its free space and 4 GiB** | Chosen. That is ten minutes of such a shard |

The factor of two is a guess. A snapshot costs the leader's thread work for each row, and log is only read and sent. Replay was already paced by `--copy-rate-mib`.

A review found two gaps in those bounds, by arithmetic. They held for each replica, so a node with 16 shards could keep 64 GiB, or two thirds of its free space, and read it all at a restart while its shards had no majority.
And the WAL's index takes about 80 bytes of memory for each write of each shard. At the peak 4 GiB is about 300,000 entries, but over hours of light load it is ten million.
A node's shards now share the bounds, and keep a million entries at most. A node with one busy shard keeps what it did.

A group also stays where it is while a follower catches up, and for 20 s after a crowd's backlog, unless its machine leads another shard.

**Cost.** Nothing while all replicas keep up. A node that restarts while a peer is away reads the longer log first, which I did not time.

**Not changed.** One shard's only follower lost half its time to its host, and still relayed calls. But it took in half as many packets as a sound one, and its leader was the busiest machine of all.

## Measured

`scripts/failover --tls --down 66 --cold-gb 1 isolate`, once: no snapshot, and nothing refused. The p99 was 13 ms while the zone was away, and at most 22 ms after its return.
