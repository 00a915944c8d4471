# A resumer has a snapshot of its own

**Problem.** A resumer went on at the basket's start timestamp, with the basket's read set. A webhook read a show as on sale minutes after its
cancellation had been acknowledged. If it wrote or locked any row that had changed since, it needed a refresh, which failed as soon as any seat of the scanned map had been sold. That
conflict came at every try, and was called transient. Each hold also pinned a snapshot, and from the 1,025th on all history was kept.

## Where the timestamp comes from

| Option | Why not, or why |
|---|---|
| The coordinator asks the oracle beside the resume | It adds no latency. But the primary has not confirmed that timestamp, so if the hold ends, another writer can land below it, and the resumer has shown held rows that were not the committed state |
| At the first read, as for other transactions | Sound, but "at the resume" is what an application expects of a call that has just talked to the cluster |
| The primary waits for the oracle | A paid hold could not commit while the meta group is away, which it could before |
| **The primary waits 30 ms, and otherwise the first read takes it** | Chosen. A commit goes ahead from the primary's `max_read_ts`, since it reads nothing |

My first wait was 250 ms, as for lock calls. A story in which a hold commits at once during an outage caught that, and nothing is gained by it: a later snapshot is as right.

## Guarding blind writes

A value that is written unseen may have been computed from what the basket read, so that one case must still fail.

| Option | Why not, or why |
|---|---|
| Keep the pin, and read the row at both timestamps | It keeps old versions for as long as any basket lives |
| Keep the values, and compare them | A seat map would be saved with every basket. A pinned transaction keeps no values, nor does a hold of 0.3.0 whose reads were too large |
| A new read that gives versions | Another round before the prewrite, and another kind of request |
| **Lock the row, expecting no version after the read** | Chosen. A detach locks its writes anyway, and a refusal leaves the transaction as it was. A commit pays one round, and only if it has such a write |

A version does not show a deletion that has been collected, so the hold also keeps whether the row was there: a flag for a `get`, and a hash of 8 bytes for a
scanned row. A row that was absent, and has come and gone without a trace, passes. That loses nothing.

Transactions that are neither pinned nor resumed build this from their read set at the detach, so the plain checkout does nothing new.

## No pin

With nothing left to read at the old timestamp, a shard leaves holds out of its report. On another shard than the primary it also stopped asking for the hold's verdict to be kept: past 1,024 such
holds that held all history back. If the verdict is collected first, the shard hears a stand-in rollback, which frees the same locks. A resumer that has
written there is reported by itself, and its verdict has the same timestamp as the hold's, so both are kept.

The story for this failed at first: the detaching coordinator went on pinning for as long as the application kept the dead transaction object.

## Errors

`is_transient` went by the kind, and a hold that had ended shared `RolledBack(Expired)` with a lost lease. A new variant of `Error` would have made webhooks that match `RolledBack(_)` stop
refunding without a compile error, so the hold's end got two reasons of its own. `is_transient` now names every error, and all interfaces copy its answer.
