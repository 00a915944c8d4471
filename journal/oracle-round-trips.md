# One round trip to the oracle

## The problem

Most transactions wait for a timestamp once. With read-index that is a trip to the meta leader, and the
leader's trip to a follower to confirm that it still leads. On machines 2 to 3 ms apart the second trip is
a large part of a checkout.

## Options

1. **The leader confirms.** Two round trips from every node but its own.
2. **The asker vouches.** A node with a meta follower sends its own term along, and the two are a majority.
   This was the first version (before 33a4e6e). It helps only the two followers' nodes.
3. **A witness.** Any node asks a meta follower for its term while it asks the leader for a timestamp.
   The second option is the case where the witness is the asker.
4. **A leader lease.** No confirmation, but safety would rest on clocks. Not built.

In the lockstep cluster of `crates/sim/tests/raft_nodes`, hops from the question to the answer:

| Asked at | Leader confirms | Witness |
|---|---|---|
| The leader's node | 2 | 2 |
| A follower's node | 4 | 2 |
| Any other node | 4 | 2 |

The first column is today's code with no witness ever chosen in `ask_oracle`.

On loopback it cannot be seen. `leasehold bench checkout --clients 8 --secs 4 --accounts 100000` at c90774d,
14 cores, a disk shared with builds, alternating:

| Design | p50, ms | Commits a second |
|---|---|---|
| Leader confirms | 4.52, 3.19, 3.32 | 1,603, 2,154, 2,121 |
| Witness | 4.46, 3.02, 3.54 | 1,514, 2,299, 2,072 |

So the witness is kept for real networks, on the count of hops alone.

## What it costs

One witness is asked, not two, to save packets. A dead one costs a retry after 40 ms; requests then go
through all the replicas for a second, and the next witness is tried. Halving the round trip would have
doubled the leader's requests, so above 16 nodes each keeps one request in flight instead of two.
