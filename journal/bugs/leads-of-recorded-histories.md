# Three leads from recorded histories

**Found by** an independent tester, which is a model. It saw each once or twice in 78 runs, and had no script for them.

## An open scan read past its limit

A serializable `scan_iter` with a limit was open across writes, and its commit failed as `conflict` for a row beyond the last that it gave.

**Cause.** The gateway asked for one more row for each that had been written since, and all of those count as read.

**Fix.** A page now asks for no more than can still be given, and stops at a row that the gateway has kept. So it may be short, and a new row in the scan's way may cost a page. Past 64 writes in its range it reads ahead as before.

**Test.** The conformance case `an_open_scan_reads_nothing_past_its_limit`.

## A blind commit timed out on its own first try

Reproduced in the simulator. A commit that meets a holder rolls back, and locks its keys under a new identity. If the word of that rollback is late at another shard, the first try's intent is in the way until that shard has asked the primary.
With a `lock_wait` of 20 ms and that word held back, the commit failed as `lock_timeout`.

**Fix.** A wait does not run out behind the transaction's own earlier identity. It goes on 50 ms at a time, for up to 1 s, in which the shard asks that one's primary twice. To wait for each shard's answer before the second try would add a round trip to every blind commit that meets a holder.

**Test.** `a_blind_commit_does_not_wait_for_its_own_first_try`.

## A `get` failed as `disk_full`

Not reproduced, and the record was not kept. A shard refuses only locks, prewrites, commits and prepares for a full disk, and a `get` sends none of those. The tester's own guess, a transaction that had been refused already, is the only way that reading the code shows.
