# The expiry queue kept keys that it should not have, and lost others

**Found by** independent testers, which are models, on real nodes. The third case was known from the design.

**How it showed.**

1. 300,000 rows with a ttl took 34 MB on a node, and 194 MB after `split --to 16`.
2. A row with a ttl of a year was deleted, and its key stayed in the files past `--purge-within`.
3. After an operator had given up a damaged part of the queue, its rows never expired.

**Cause.** A record of the queue was written once, and looked at only when it fell due.

**Fix.** The leader keeps the queue true to the rows.

- After a split or a deletion it makes a *pass* over the queue. A record that has another shard's key, or a deleted one, is struck out and written again without it, due at the same time.
- After a part has been given up it *refills* the queue from a scan of the rows. Nothing else says when they were due, so their ttl starts anew. Those whose records survived expire on time.

What is owed, and how far the work has come, is replicated. The first pass looks every row up, and so clears what 0.4.0 has left. It brings a refill if any verdicts had been given up.

| Other option | Why not |
|---|---|
| Requeue through the effect of format 6 | That takes whole seconds from now, so each rewrite would make the other rows of a record later |
| Look every row up in each pass | A day of checkouts is hundreds of millions of random reads |
| Note deleted keys in the leader's memory | Each election would need such a pass |
| Have each store filter the records as it compacts | A store cannot tell a deleted row from one that a hole hides, and a wrong guess would keep a row for ever |
| Put the due time in the row | No help for the rows that exist, and applying a deletion reads no row |

**Cost.** It needs format 7, so it begins with `finalize`. While a shard has both rows with a ttl and deletions, its leader reads the queue at up to 6 MB/s for a fifth of the time, and looks up
at most about 1,600 rows a second. Each half of a split sends its part of the queue through the log once. A key stays for up to one rest and two passes longer than its row,
which is seconds for 300,000 rows and hours for 10 GB of queue. These figures are computed from the pace. A refill can double the queue until those rows have expired. Both kinds of work wait at a lost range until it is mended or given up.

**Why the tests missed it.** The store's tests have no queue, and the simulator judges only that no row expires early.

**Tests.** `a_child_keeps_only_its_own_part_of_the_expiry_queue`, `no_lasting_record_has_the_key_of_a_row_that_was_deleted_before_its_ttl_ended`,
`a_row_expires_although_its_part_of_the_expiry_queue_was_given_up`, and those in `shard/tests/upkeep.rs`.
