# Rounds that grew with the backlog

## The problem

[The fourth check](final-check.md#the-fourth-check-on-e2c553b) twice saw a starved cluster stay without leaders after an outage, with
stalls of up to 22 s, and handoffs up to 8 s late.

It recurs when three things meet: a reactor that gets a tenth of a core or less, an open-loop overload, and some seconds without a
majority. I ran three nodes of two reactors on one core beside three or six busy loops, offered 6,000 or 10,000 a second, and killed
or paused two nodes for 8 s. The first such run had stalls of 1 to 5 s for 40 s after the outage, and a handoff 27 s late. Without the
busy loops the longest stall was 0.5 s. `scripts/starved --outage 8 --rate 6000 --hogs 3` is a similar run.

At that share a round of 30 ms of work outlasts the election timeout. So the line "the node was held up" now says how much of the round was
work. Where that is small against the whole, the node had no processor, which is a pause.

## What was long

| Round | How I knew | Now |
|---|---|---|
| A new leader replayed 6 s of noted heartbeats, three copies of each, and looked up each listed transaction that had no record | 15% of all samples, and 8% more for decoding messages | It renews at once. Only a coordinator's latest heartbeat is looked up, 128 at a time, and one copy is sent again |
| A follower came back, and Raft sent it all that every shard had cached | Rounds of 45 to 190 ms of work. In those sampled, mostly page faults under `Peers::send` | One message of 128 KiB at a time, as for entries from the disk |
| The oracle came back, and woke up to 40,000 requests | The code | 128 in a step, and first locks last |
| 4,000 leases expired in a step, or 4,096 transactions were asked about | The code | 128, and 256 |
| All calls that the read-ahead had finished | The code | 2 ms of them, and clients' sockets wait |
| 256 KiB applied for each replica | The code | 64 KiB |

The first made the collapse last. An outage leaves tens of thousands of transactions whose first call has not been served, and their
heartbeats list them all. The replay cost the new leader its majority, and its successor replayed the same, and more.

| Option for those lookups | |
|---|---|
| Coordinators list unopened transactions apart, or not at all | A grant that arrives late would have a lease that nobody knows |
| A cache of transactions known to have no verdict | Each new leader starts without one |
| Coordinators refuse during an outage | It breaks the rule that a stall costs only time |
| **Answer later, in steps, and only the latest** | Chosen. No message changes |

At first the steps of expiry ran only when an entry could leave. With Raft rounds of 30 ms that was 12,800 leases a second, and the last of 100,000
came free 7.5 s late. A review found it, and they now run in every round.

## What else delayed a handoff

**A queue that nothing passed.** A new leader served what it had collected in order, 32 calls a round. A verdict from another shard, or the
rival's call, stood behind thousands. The rival also stood behind an overloaded leader's newcomers, of whom 32 left in a round even when all
were refused. Now messages, heartbeats, waiters' repeats and the first to want a held row pass both queues, and a refusal counts a sixteenth.

**Candidates that gave up.** In one handoff that was 2.3 s late, a shard went through four terms in 1.9 s while its voter's rounds took 200 ms. A
candidate waited 100 ms, then 200, then 400. It and its voters now add six of their usual hold-ups, and 600 ms at most. The timeout for a silent leader is unchanged.

## Figures

One run in each row, on a machine with a load of 40 to 110, so only large differences count.

| Faults | Build | Longest round, ms | Latest handoff, s |
|---|---|---|---|
| Two nodes killed, then two paused | Before | 5,005 | 27.5 |
| | Steps | 273 | 3.3 |
| | The queues too | 255 | 2.7 |
| | The returning follower too | 239 | 3.5 |
| One node killed or paused, four times | Steps and queues | 2,204 | 2.2 |
| | The returning follower too | 247 | 0.5 |

Handoffs count from the lease's end, or from when the missing nodes were started. The independent recorder, with single kills, pauses and
cuts on one core beside six busy loops, then judged 1,267 handoffs in three runs. None was late, and the latest came 1.58 s after its lease.
Two more runs took the majority away too, one with nine reactors a node on two cores beside 16 busy loops. All shards recovered within 9.3 s, and none of 380 handoffs was late.

## What did not help

- **No transfer for slowness between two starved nodes.** They still made 66 such transfers in 90 s, against 69. My guess is that a node which
  leads nothing does not look starved.
- **Twice the election timeout on a starved follower.** Leaders were deposed 19 and 28 times, against 12 to 22.
- **A shorter line of newcomers under a heavy overload,** by counting its wait up to four times. `scripts/overload 0-2 3-15 80000` on a quiet
  machine, three runs each: 25,900-27,200 commits a second against 23,000-27,400, and the median second's refusals at a p99 of 280-480 ms
  against 380-620. Checkouts that were counted by their end were no quicker, at 280-650 ms against 300-420. So most of that wait is not in the line.

## Left

- When a majority returns to starved nodes, the coordinators send all that has piled up. A rival whose row has come free by then is a newcomer like
  them. Those in the last outage row above were refused for up to 3.5 s, and others waited up to 1.9 s.
- Starved nodes pass groups round for being slow, about once a second while nodes fail every 10 s. Each such transfer stops its shard for 0.1 to 0.5 s.
- An overload's admitted checkouts and refusals are still slower than [the old controller's](admission.md).
- A step is counted in items, since the core has no clock. The longest rounds are now 15 to 45 ms of work.

## The hot row and the lagging consumer

On a busy machine a hot row had fallen to 326 commits a second while a line stood, and a counter had kept 75% beside a consumer that lagged. I found no
fault of the store in either. At a load of about 50 the row's worst 3 s with a line were 657, 881 and 800 a second, and beside the last `bench hot-row`, whose
line is short, did 1,096. The counter kept 88% and 149%, so the neighbours decide that figure.
