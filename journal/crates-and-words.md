# Splitting the core, and beginning format 8

**Problem.** `core` had 41,000 lines in one crate. Its three layers imported each other both ways, so nothing showed which could change alone. The gateway depended on the whole node for a log and an HTTP page.
Some words misled: a *repair* lost data, a *vote* was not Raft's, and *room* and *envelope* each meant several things.

## The crates

| Option | Result |
|---|---|
| Keep one crate, and forbid imports by convention | Nothing would enforce it, and 18 types were already on the wrong side |
| `node`, `shard`, `meta` and `machine`, with shared plain data moved down | **Chosen.** The compiler keeps `shard` and `meta` apart, and below `node` |
| Also free `store` from `node` | Not yet. Its read-ahead holds calls and peers' messages, and goes with the inbound queue |

`service` has the log, the HTTP pages and the TLS flags.

**What it costs.** The fields of `Founders`, `BondId`, `Serial` and `Search` had to become public, since their logic stays with the layer that decides. Release builds link with thin LTO, so calls across the new borders can still be inlined.
[The whole build's cost](cost-of-format-8.md) was timed, and the split's alone was not.

A script made the move, so that it could be repeated on a branch that kept changing. It was rehearsed about ten times.

## The words

| Was | Is |
|---|---|
| repair | unsafe recovery |
| vote, of a lock | implicit prepare |
| lot | bucket |
| `Front`, of a leader | `FlowControl` |
| `Room` | `FreeSpace`, `ConnectionLimits`, `ReplyBudget`, `PeersLockMemory` |
| `Envelope` | `RelayHeader`, `SealedMessage` |

Messages, metrics and JSON keep their words. So do variables named `room`, and the front reactor, which I/O threads are to replace. Earlier entries of this journal use the old words.

The samples of a released format name its fields, so 16 items have `#[serde(rename)]`. A table of old names in the samples' checker would have kept the types clean, but would not have protected the JSON.

## The gates of format 6

A cluster that is upgraded with a stop keeps format 6 in its map until `finalize`, although its folders have 7. So the gates were not dead merely because the oldest format became 7. `ClusterMap::has` takes the larger of the two, and the stored field stays, since deltas of the map hash it.

**Wrong guess:** that raising the number was one line. Eleven test files framed a hello as an ordinary message. The two headers were alike only while the oldest format was the first, so those mocks hung or failed, and main was red for half an hour. The product used the right call.
