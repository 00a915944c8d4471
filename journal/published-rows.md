# Rows that a hold publishes

## The problem

A hold was in no scan and no feed, and only its handle led to it. So a shop polled `held` for its seat map, stored handles in rows,
and wrote "held" markers with a ttl in a second transaction. A crash parted the two transactions, and such a row went as much as 7.3 s late.

## The options

| Option | Result |
|---|---|
| One commit, tied to the detach | It needs a verdict that commits and does not end the hold, in tokens, recoveries and the feed. A lapse would still go shard by shard. |
| Rows only on the primary | A split moves the rows and leaves the record. |
| Two transactions and a ttl | As above. A locked row cannot expire, either. |
| **A row lives as long as the hold's lock on its key** | Built. The key's own shard writes and deletes it. |

An exhaustive model of one changed basket, a rival and a late request came first. It found no wrong answer in 126,000 states, and one for each of eleven broken rules.

## How it works

Each transaction on a shard has a list of its published keys. What the shard still has to write is a *debt*, in a table that is nearly always empty, so that
other calls pay one test. The leader pays all debts that are ready in one commit for each log entry, under the id that expiries use. Whoever would lock or write a key with a debt waits.

The primary's record has the values too, and `find_hold` answers from there. The row can lag behind a change, and would then pair an old value with a new handle.

| Decision | Why |
|---|---|
| A lock keeps the version that its row had before publishing | The first plan moved it up with each commit of the shard. Then every conflict check needs an exception for resumers. |
| A value that was never written still gets a deletion | A late copy of the lock and the prepare must find the row changed. |
| The commit ignores a full disk, and waits at most 0.2 s for the oracle | Keys wait for it, and P4 holds on a full disk. |
| No debt is paid during an unsafe recovery | A lost sale of the key may yet come back. |
| A hold's commit hands keys with an intent to its resumer | The hold's verdict can arrive first, and the intent may be an earlier resumer's. |
| A stand-in verdict shows no change | The resumer may never have detached. |
| A found handle has the nodes' hash in place of the secret | Nodes never have the secret. Such a resumer cannot decrypt the hold's reads, so it takes every row for read. |
| Shards ask about a publishing hold every 2 s, or every 2 ms for each in a crowd | Nobody need want its rows, and a map must still follow a lost abort. The last question before a ttl was outside the budget already. |

What is left of the exception to P4 is a new leader that has had no timestamp yet, and an unsafe recovery. A waiter's client brings the timestamp if only the link to the meta group is cut.

## What it costs

These are from `published_baskets` in `crates/cli/examples`, without LTO, on three local nodes with six shards and their data in memory. A basket has two seats and an id, all three published.
The machine was shared with builds, so each cell has three runs.

| | Plain | Published | Ratio of medians |
|---|---|---|---|
| `detach` at 2,000 a second, p50 | 3.5, 4.1, 4.2 ms | 5.0, 4.3, 4.2 ms | 1.04 |
| The same, p99 | 10.0, 9.9, 9.3 ms | 14.1, 11.6, 11.0 ms | 1.16 |
| Nodes' CPU to lock and detach, all on one busy core | 142, 152, 156 µs | 376, 220, 233 µs | **1.53** |
| Nodes' CPU to resume and commit | 219, 240, 212 µs | 347, 241, 250 µs | 1.14 |
| Both | 368 µs | 483 µs | 1.31 |

The aim was 1.3 times a plain detach. Its time meets that, and its CPU does not: it has a commit of three rows on three replicas in it. The profile is flat, but for 14% in fresh pages.
Each value is logged three times, in the prepare, in the shard's commit and in the primary's record. Naming the debt in the commit would save one, and was not tried.

### What keeps it above 1.3

`perf` sampled all three nodes through the same runs, with LTO: 149 µs for a plain basket, and 222 for a published one. The aim leaves 45 µs for publishing, and it takes 73.

| Thread | Plain, µs | Published | What the difference is |
|---|---|---|---|
| Reactors, in user space | 87 | 137 | The shard's commit, applied on the leader twice and on two followers |
| Flushes | 0.5 | 13 | Three rows and their change records, on three replicas |
| I/O and WAL threads, and the kernel's part of the reactors | 59 | 69 | The values, sent and logged |

No function gains more than 6 µs, and that one is `memmove`. The two ordered maps of debts take about 7 µs, and the questions about a publishing hold about 3.
With [hash maps](patches/debts-in-hash-maps.patch) the profile gave 134 and 192 µs, which is 1.43 for 1.49. Alternate runs on a busy machine could not confirm that: 83–120 and 143–206 µs before, and 80–147 and 156–197 after.
They also make each copy of the state cost as much as there are debts, so they were left out.

Without any cost for debts or questions it would still be about 1.42. The rest is that of committing three rows, which a plain hold puts off until its sale. Only publishing fewer rows, or cheaper commits for all, would reach 1.3.

### Messages and lapses

A publishing detach sends the same six messages as a plain one, and its commit can share the prepare's log entry. Plain holds and checkouts send and log what they did.

100,000 baskets lapsed over a minute. The feed gave their 300,000 deletions 74 ms after the ttl at the median, 144 ms at p99, and 189 ms at worst.

## Wrong guesses

- At 10,000 baskets a second a publishing detach took 330 ms, against 9. Several guesses about the shard's pacing were wrong: it paid within 5 ms. The client read its first coordinator's map before each call,
  which works off that one's inbox from another thread. Each coordinator now fetches the map itself, if it lacks format 8.
- With the default memory that run once failed as `unknown`, after 64,000 open baskets, probably at the budget for locks. A refusal of the last message does not say that no earlier copy was accepted.
- A resumer that unlocked and relocked a published key still saw the row in its scans. It now buffers a deletion.
- Three planted bugs got past every story, since each needs a timestamp or a row to lag by under a round trip. Two now have tests on one shard, and one was planted in the wrong place.
