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

One witness is asked, not two, to save packets. A dead one costs a retry, which goes
through all the replicas, and the next witness is tried. Halving the round trip would have
doubled the leader's requests, so above 16 nodes each keeps one request in flight instead of two.

## The retries were a storm

A rehearsal on 264 machines of one core, with 60 shards, had a seat map's p50 of 44 ms. That is one round trip and one timestamp, and takes 9 ms with four shards. All three meta
machines were 81-96% busy, and the followers had nearly as many packets as the leader, although a witness has half its requests.

A request that took 40 ms was repeated, and then *all* of that node's requests went to every replica for a second, with urgent relays. Sixty nodes each keep one request in
flight, so the oracle's round trip is long whenever its machine is small. Some passed 40 ms, their detours made it longer, and it never recovered. Four shards
cannot show that, so the small fleets had not.

Now only the repeat takes every way, and a request gets three of the usual round trips, from 40 to 150 ms. A link that is really cut is found by the transport within 150 ms, which then relays.

60 shards on 18 machines of 4 cores, with ten nodes each, and three meta machines of one core. 15,000 a second for 15 s, in this order:

| | Checkout p50 / p99, ms | Seat map's p50 |
|---|---|---|
| Before | 58 / 111 | 34 |
| Now | 36 / 81 | 17 |
| Before | 84 / 239 | 50 |
| Now | 41 / 93 | 20 |

The two changes were not timed apart. The askers' closed loop still fills a one-core oracle, whose leader then looks slow and moves: up to seven times in those runs. Pacing the
askers would need its capacity, and fewer of them would cost a second round trip. Neither was tried.

## How many leaders ask directly

**The question.** [At full size](where-the-time-goes.md) the second level seemed to cost every first lock 28 ms. Can a meta leader of four cores answer 180 leaders directly, and is that quicker? Only separate machines have the packets' cost.

**It can, and it is.** 180 machines of one core had a shard each, and three of four cores had only the meta group. 24,000 transactions a second from 36 coordinators ran for 12 s, in this order. Times are in ms.

| Leaders that ask | Checkout p50 / p99 | A typical lock, commit | Seat map's p50 | Refused | The meta leader: messages a second, cores |
|---|---|---|---|---|---|
| 64 | 86 / 780 | 48, 37 | 34 | None | 9,600, 1.4 |
| All | 76 / 783 | 38, 37 | 27 | 77 | 14,400, 1.8 |
| 64 | 93 / 772 | 50, 41 | 35 | 1,708 | 9,000, 1.5 |
| All | 67 / 521 | 31, 35 | 20 | None | Not sampled |

An earlier pair outlasted its time and was ended before its audit. With 64 it refused about 7,000, and with all 284. A run with two requests in flight never began, for the same reason.

So up to 256 leaders ask directly. Beyond that 64 still ask for the rest: most would wait for a second trip anyway, and fewer askers keep the first one short. I did not time 256.
A cluster of more than 64 nodes also keeps shards off the meta group's nodes. All four runs had that, so its own gain is not known.

| Not built | Why |
|---|---|
| A node works out a timestamp from its clock and the last answer | A paused machine would then read stale rows |
| The grant comes first, and its timestamp follows | A commit that began after the lock had returned could fall below that timestamp, which a program can tell. It costs a packet, and gains nothing without a hold |
| Each node takes the way that it finds quicker | A combiner asks directly itself, so the direct way always looks quicker |
