# Driving the Raft library

## The problem

A node hosts many groups on one thread, must replace any failed leader within 0.7 s, and must not panic
on anything a peer sends. Reading `raft` 0.7's source showed where its usual driver, `RawNode` with
`tick`, gets in the way:

- `check_quorum` looks once per election timeout, so a leader that sends and cannot hear lasts up to two
  timeouts, and its followers need a third.
- Each read-index round trip is a heartbeat, and each answer to one sends an empty append to a follower
  that has entries in flight. Under load that is every follower.
- A failed read of a committed entry is `fatal!`, as is a heartbeat whose commit index is past the log.
  Both happen to a replica with a damaged or old disk.
- It applies only what is durable locally, so a leader with the slowest disk answers late although the
  other two have committed.

## The choice

The replica uses `Raft` directly, for log matching, votes and the commit index, and never ticks it.
Everything else is outside: timers in microseconds, beats that name the commit entry by term and index,
numbered confirmation rounds, handover and snapshots. `RawNode` was not built, so there is no figure for
it. The price is about 450 lines of election and follower logic of our own.

Under `bench checkout` with 512 clients, the library's `step` was 0.7% of a node's samples, and taking in
peers' messages, adding to the log write and building the round's messages about 4% together. So nothing
more was spent on this layer's CPU.

## Failover

`cargo test -p leasehold-sim --test raft_nodes any_failed -- --nocapture`: simulated time, 1 ms for each
hop and each sync, the worst of 25 seeds from the fault until another replica serves.

| The leader | Replaced after |
|---|---|
| Is killed | 307 ms |
| Cannot send | 307 ms |
| Cannot hear | 317 ms |
| Has a stalled log | 323 ms |
| Has a stalled store | 326 ms |

The deaf leader is as quick as the dead one because it says that it resigns. Followers stand in the map's
order, 40 ms apart, instead of at random.

## What went wrong

The simulator found the first two within 2,000 seeds.

- **A follower that never caught up.** Raft finds a lost append by sending the next one. Once that entry
  had left the cache the library could not send it, and our reader of old entries waited for a window that
  never emptied. The follower called itself healthy all the while. A beat's answer now restarts the probe.
- **No snapshot before serving.** A new leader sent snapshots only once it served, and could not serve until
  a follower had one. The same deadlock came back through a restarted leader that had forgotten that its
  members were committed.
- **Applying less to checkpoint.** A leader applies entries before its own sync, and may checkpoint only
  what is durable, so one with the slowest disk might never checkpoint. The first fix held applying back.
  The second takes the checkpoint at once and holds the bytes until the entry is durable.
- **A handover that fought itself.** The old leader heard of the new term from a refused beat before the vote
  request came. It took that for a rejoining replica, stood at once, and left the group without a leader for
  0.3 s.
- **A cut link to the oracle** (found by `chaos`). Requests went round it through the third node, but the
  answer took the direct way back. Every first lock on that node's shards hung until the link healed.

Changing one to three bytes in real messages, 344,107 of which still decoded, panicked nothing. That test
was written after the checks in `consensus.rs`, and found no case that reading the source had missed.

## Noticing a link that loses only large packets

I left that at first. A leader could step down when fit followers have taken no entry for a second, but a 64 MiB transaction on a slow link looks the same to it.
[sick-nodes.md](sick-nodes.md#large-packets) has the cure.
