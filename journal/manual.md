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

## Cutting it for 0.5.0

By 4b92809c `docs/` had 48,694 words, against 34,469 in 0.4.1. Two more clients, published rows, regions, proxies, audits and Kubernetes had each brought a page, and most fixes a sentence.
The known issues were two thirds of the README. The aim was 23,000 words. All counts are from `wc -w`, of which about 7% are tables' bars and other marks.

| Option | Verdict |
|---|---|
| Merge pages | It saves a heading each. Tests, error messages and the changelog name the files, so they keep their names. Only sections that overlapped were merged |
| Move the protocol, the runbooks or the design pages out of `docs/` | That meets the count, and shortens nothing |
| Delete what a program already says about itself | Chosen. It was the largest gain, and that copy cannot go stale |
| Delete thresholds that nobody acts on, and repeats of the promises | Chosen |

| No longer in the manual | Where it is |
|---|---|
| The shapes of seeds, `chaos`'s faults, the workloads and the handoff's cases | `--help` |
| The table of all metrics | Their `HELP` lines. The manual says which to watch |
| Each line type of a history | `Event` in `crates/check/src/history.rs` |
| Rust's, Go's and Java's lesser calls | `cargo doc`, `go doc` and the Javadoc |
| The gRPC rules of single fields | `gateway.proto` |
| What needs `finalize`, and what earlier releases left behind | The changelog |
| What to do about disks from two recoveries | The advice of `status` |
| When a store may be deleted | `crates/node/src/mend`, [older-copies.md](older-copies.md) |
| When sockets move between threads, and what a queue tolerates | `crates/server/src/load.rs`, `crates/proto/src/tolerance.rs` |
| How prelocks give way | `crates/coordinator/src/retry.rs`, `crates/shard/src/leader/prelocks.rs` |
| How zones rank, and the speed of scrubbing | [regions.md](regions.md#the-rules-as-built), [scrubbing.md](scrubbing.md#the-cost-of-upkeep) |

**The aim was missed.** The pages other than the promises, replication, Kubernetes, the feed, upgrading, the commands and performance went from 36,620 words to 25,400, and would have had to reach about 15,000.
I had guessed that most of the growth was sentences that record a fix. Those were the smaller part. The runbooks lost only a tenth, since nearly every sentence there is a step or says what is lost.
The gRPC page lost a sixth: its rules span calls, so no field's comment has them. What is left is mostly steps, limits and examples, and cutting it further would repeat the mistake above.

**Checks.** Every name and message that a page quotes was looked up in the source. The commands of the pages on deployment, TLS, growing, regions, backup and restoring ran on a local cluster, with the runbooks for an empty disk, one good disk, a shard with no store and a lost consumer. Those for two good disks, full disks and giving up a range did not, nor did the commands for S3 and systemd.
