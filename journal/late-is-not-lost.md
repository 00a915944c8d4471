# An answer that is late is not lost

## The problem

[On 183 nodes](where-the-time-goes.md#after-the-changes) at 300,000 a second, every node was killed and restarted. The cluster then made a sixth of its commits for as long as the load lasted.
Its samples show what it did instead. Each figure is for the whole cluster and one second.

| | Calm | A zone is away | 7 s after the restart | 19 s after | 21 s after the load had ended |
|---|---|---|---|---|---|
| Commits that shards logged | 237,000 | 182,000 | 41,000 | 22,000 | 1,500 |
| Messages between nodes | 430,000 | 670,000 | 2.2 million | **3.0 million** | 1.9 million |
| Calls | 1.8 million | 1.9 million | 2.8 million | 2.2 million | 890,000 |
| TCP segments at the median node | 89,000 | 106,000 | 150,000 | 156,000 | 86,000 |

So a commit took 2 messages between nodes when calm, and 140 in the collapse. A quarter of the reactors were over a second behind. The worst used 0.8 of a core, and made a few commits a second.
The work went on without any new transactions, so it was for those that were stuck. The samples do not say which messages those were. Reading the code gave the suspects, and the simulator convicted them.

## The loop

A shard asks a transaction's primary for its verdict when somebody wants its rows, or its lease may be ending. After a stall that is true of most open transactions, and 360 shards make 130,000 pairs.

| An answer that was half a second late | Which made |
|---|---|
| Was asked for again, twice a second, in steps of 256 transactions in the order of their numbers | A message for nearly each transaction, since a step had 256 different primaries |
| Was asked of every replica, and through three helpers for each that seemed down. Each copy was answered in the same way | 5 to 30 packets each way |
| Was also asked through callers, as if the two shards were cut apart | Two calls and a notice for each caller that was tried |

All that shares a reactor's time for its peers' sockets with Raft's entries and acknowledgements. So it made commits late, and every answer waits for a commit.

## The changes

| Change | Where |
|---|---|
| Questions go in the order of their primaries, and those that stay unanswered share a round | `shard/src/status.rs` |
| None is repeated or relayed while messages to that leader wait for 0.25 s, its link works, and one of the two nodes is that far behind. It is after 4 s anyway, and at once for a new leader | The same, and `node/src/routing.rs` |
| A reactor sends 100 messages a second to all replicas. The rest go to the leader alone until that falls silent, as they all do above 200 nodes. Each shard still gets one in 5 s, so that its next leader announces itself | `node/src/routing.rs` |
| A round reads its peers' work for up to 8 ms, and not 2 | `server/src/callers/connections.rs` |

**What P4 pays.** Nothing while nodes keep up, and the budget lasts. Otherwise a cut that begins just then is gone round later: by one repeat beyond the budget, and at a node that is behind by the 1.25 s at most that it takes to find its link down.
The first keeps P4 in the simulator. [The second breaks it](bugs/handoff-on-nodes-that-are-behind.md).

## What each gains

`night large-restart` stands for the fleet with 9 nodes. A message between shards costs what 20 would. The load is 800 a second, and three quarters of what the nodes carry. All rows have the first change.

| Seeds 0 to 2 | Transactions a second, 6 to 14 s after the restart | Refused | Failed otherwise |
|---|---|---|---|
| Neither | 107, 382, 377 | 7,427, 7,022, 6,504 | 1,769, 401, 376 |
| The budget | 588, 768, 813 | 4,315, 4,342, 3,494 | 2, 0, 0 |
| No repeat while in line | 802, 791, 828 | 2,920, 4,316, 3,830 | 0 |
| **Both** | **893, 782, 851** | 2,328, 3,959, 2,854 | 0 |

`night large-both` loses a zone, and slows a survivor to a fifth for 5 s. In the zone's last five seconds it made 240 of 640 a second with neither, and 850 with both. That is one seed.

The order shows only with hundreds of shards. In a unit test with 3,000 holders of 300 primaries, a round of repeats was 3,000 messages, and is now under 330.

The longer read is the least certain. In one seed without the two rules, a round with 4 ms for its peers recovered in 6 s, and one with 1 ms never did. The scene keeps 1 ms, since I chose that to match the fleet.

**Real processes did not collapse before, either.** On one machine a node has few peers, so its messages share packets as soon as it is busy. These are runs in turn on a quiet machine, of
`scripts/restart-all 0-17 18-31 18000 --nodes 72 --shards 144 --coordinators 96 --secs 26`. Every run had its full rate back within 3 s of the first commit.

| | Refused |
|---|---|
| Before | 18,855, 599, 35 |
| All changes | 3,597, 3,709, 764 |

So they may cost a few refusals where nothing would have collapsed. I did not find which change does that.

**On 66 machines,** at 105,000 a second on 126 shards, a lost zone refused 762,457 before and collapsed. With these changes and [those for a lost zone](a-lost-zone.md) it refused 4,850, and a restart of every node
healed in 16 s. That is one run of each, and does not tell the two sets of changes apart.

With no budget at all, so that only leaders talk, 500 seeds of `stormy` and `sick` passed. One other, `sick` 7000004, refused a first read as `too_old` after it had waited for a mend for longer than that seed's history of 3 s.
It passes with the usual budget. I take that for a matter of timing, and did not trace it further.

## A starved client

On 1,005 nodes, two clients' machines had round trips of 7 to 9 s, and sent twice the packets of the others. A client doubted each way after 0.5 s, and then asked every replica of every shard. Its heartbeats went to all of them too.

It now measures its quickest answer from any node (`coordinator/src/router/own_delay.rs`). If eight nodes have answered in each of two seconds, it doubts no way before twice that time. While that is over a heartbeat's interval,
P5 promises nothing anyway, and heartbeats go only to the leader. One quick answer ends both. With 30 shards and answers that take 3 s, a test's client sends no more heartbeats than usual, and under 10 checks a second. It has not run on real processes.

A budget for the whole client was not built. It would also slow the search for a lost zone's hundred leaders, when the client is well.

## The locks that an audit found

The audit waits for 7 s from when the coordinators have finished. P4 counts from a late request's arrival, and those clients' machines still held seconds of packets then. So the thousand nodes' locks need not have broken it. No record can settle that.
The eight locks of `scripts/stall` were on a build whose rollbacks stood behind new work. One more run in a deep overload, with 719,000 refused, left none.

But a verdict needs a commit at each of two shards. So a node that is seconds behind on its peers' messages, as in the collapse, cannot keep P4's 2 s. I did not time a handoff then.

## What failed

| Tried, in the simulator | Result |
|---|---|
| A primary whose commits are late says so at once, and gets no couriers | It halved the errands of one second, and refused 1,989 for 1,479 |
| One helper in turn, for a leader that is silent | 1,507 refused for 1,989, which is within the noise |
| Going straight to a shunned leader when all nodes are shunned, as after a restart. Or testing it outside the budget | No change, and worse |
| A tolerance that returns only after 3 s without refusals | At twice the load, 821, 920 and 1,139 a second, against 705, 981 and 1,081 |
| Refusing over a span of 0.3 to 1 s, changing the share more slowly, or having clients remember it for longer | No better, or worse |

I first expected readers' questions, which repeat ten times a second. The sale night has almost none, since a show's shard is the primary of its checkouts.
My first scene had threads that were 38% busy, and recovered in 2 s.

## What is left

- **A lasting overload carries 60 to 90% of what the nodes can,** in the simulator. Each node's share swings between none and all, so many transactions are granted on one shard and refused on another. No setting above cured that.
- **Goodput in a deep overload on three nodes** was a fifth below 0.4.1's. Nothing here addresses that, and I did not measure it again.
- **A shard with no leader is still asked by all others,** twice a second, and by every coordinator. To back off would delay a handoff once it is back.
- **A heartbeat that goes to every replica is passed on up to ten times** while the leader's commits are late. That was about a tenth of the nodes' time in the worst scenes.
- **A node that wakes from a pause relays the checks that lay in its sockets,** although their callers have gone elsewhere. `large-both` falls to a third for its last two seconds, when its zone wakes.
