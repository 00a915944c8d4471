# What the manual leaves to the code

Without the performance page, the manual had 26,538 words at 8952d13 and nearly 30,000 at 07df348. Much of the growth was thresholds and mechanisms that nobody
outside the code acts on. Those sentences also went stale first: two false statements, about connections and about whom a new leader tells, were of that kind.

| Option | Verdict |
|---|---|
| Shorten every sentence | The pages were already terse, and used private words such as "way", "lot" and "lane". Shorter would have been harder to read |
| Move the design pages to the journal | The same words in another folder, and still a second copy of the code's comments |
| Keep what a user or operator relies on, and one paragraph for each idea behind it | Chosen |

So promises, limits, errors, JSON fields, metrics and the history format stay. Flags that `--help` explains are not repeated for `bench` and `chaos`. The design pages lost about two thirds, and
the terms moved to the top of the promises, where a newcomer first meets them.

| No longer in the manual | Where it is |
|---|---|
| Election timers | `crates/core/src/timing.rs`, [driving-raft.md](driving-raft.md) |
| Links, relaying and slow nodes | `crates/core/src/node/transport`, [sick-nodes.md](sick-nodes.md) |
| Routing through followers, checks and byte windows | `crates/coordinator/src/router`, `crates/core/src/node/exec/front`, [followers.md](followers.md) |
| When a node or a coordinator refuses | `crates/core/src/node/admission.rs`, [admission.md](admission.md) |
| Reactors | `crates/core/src/node/reactors.rs`, [reactors.md](reactors.md) |
| Votes, demotion and carried values | `crates/core/src/shard/actions/vote.rs`, [votes.md](votes.md) |
| The layout of the WAL and the stores, and compaction | `crates/store/src/wal`, `crates/store/src/lsm`, [value-files.md](value-files.md) |
| What a seed draws, and when the checkers judge | `crates/sim/src/swarm/mix.rs`, `crates/sim/src/check`, `crates/check/src/checker` |

## Ordering it by task

By 4bb7b0ad the manual had 40,289 words. Each client's page repeated the same rules, and the steps for an outage were cells of a table on the page about deployment.
It was reordered by the reader's task, with one page for what all clients share, runbooks, and a glossary. That gave 30,188 words.

Comparing the two versions sentence by sentence showed that this had cut too much:

| Lost | Effect |
|---|---|
| That holds rest on the assumptions of P4 to P6, and ttls on the rate of the clocks | Two promises read as stronger than they are |
| That a silent coordinator cannot detach, that a part of the feed is whole and in order, that an expiry shows in the feed, what a serializable commit is sure to notice, and what a snapshot of the past reads | Promises were missing from their page |
| That SIGUSR1 is only for a machine that is going down, and that a cancelled detach may have rolled back | An operator or an application could go wrong |

These are back. The room came from tables that repeated `--help` or the promises.

Running the recipes found more than reading them. The runbook for an unsafe recovery linked to "Undoing a bad write", to list what had been lost. Under load the backup was behind the
surviving shards, so that list had eight deletions of seats that had been sold, and the linked page's next step would have carried them out.

Links and anchors are checked in CI by `lychee`, in 0.1 s after 7 s to install it. A script of our own had to copy GitHub's rule for anchors.
