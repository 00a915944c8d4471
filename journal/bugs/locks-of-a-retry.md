# The locks that `run` took by itself changed the work's answers

**Found by** two independent testers (models), one on transactions and one on the gateway's clients.

**How it showed.** With no fault, after one conflict:

- `skip_locked` and `lock_first` passed over the contested seat, and the work committed "sold out" beside it.
- A hold kept a seat that only an earlier attempt had picked, so its buyer could not refund it.
- A serializable buyer locked the counter that it had read, waited behind a basket, and stopped all sales for 30 s.
- Python and TypeScript locked the row of a conflict in another transaction that the work had opened, and then waited for themselves.

Reading found more of the kind. The attempt failed as `lock_timeout` for a row that the work no longer wanted. Its snapshot missed what the work
had committed before its first read. Work that read nothing could conflict, a single lock call could deadlock, and `max_hold` began to run before the work had a lock.

**Cause.** The opening of an attempt used the application's own `lock`, so the transaction could not tell the two apart.

**Fix.** It takes *prelocks*, which are not among the transaction's held rows (`txn/prelocks.rs`). Every call of the work goes to the shard as a first attempt's
would, and a shard has never counted a transaction as being in its own way. So no call needed a case for them, and one can be lost at any time. A refused prelock fails nothing.
The state of a retry names its run, so the gateway ignores another's. That mends the released clients too.

A prelock is weak at first: it is released before the work waits for any other row. From format 7 on its shard knows that too (`leader/prelocks.rs`). The shard lets an `add` or a `take` pass it,
releases it for a call that does not wait, and refuses it behind a hold. Only the shard can do that, since nothing else tells a counter from another row.
If the work loses a row again that it locks or writes itself, the prelock is firm, which is what gets such a run through.

| Not taken | Why |
|---|---|
| Marking the keys among the held rows | `skip_locked`, `lock_first`, their undoing, `get`, `unlock`, `add`, `take` and the check of reads would each need a case |
| Locking a contested row when the work first reads it | By then the work has read other rows, so its snapshot may be unable to move |
| No prelock for a row that was only read | A serializable reader of a hot row would never get through |

**Cost.** A later attempt holds a hot row for two more round trips, one for its timestamp and one for its read. With `max_hold` it takes only firm prelocks, and so one more attempt.
Work that still wants a row which stays locked waits for `lock_wait` twice.

Attempts of 192 runs by 24 Python threads, on a busy machine:

| The work | 0.4.0 | With prelocks |
|---|---|---|
| Reads one row and writes it | At most 2 | At most 2 |
| The same with five rows | 17 runs fail as `deadlock` | At most 4 |
| Reads a counter and writes it, while others add | 2 | 3 |
| Is serializable, and reads a row that others write | At most 2 | At most 2 |
| Is serializable, reads a counter and adds to it | At most 3 | 94 runs fail as `conflict` |

The last was [a new bug](serializable-buyers-starve.md), which has been fixed.

**Why the tests missed it.** The simulator recorded the opening's locks as the application's, never repeated work that detaches, and repeated the same steps each time.
Now an attempt may have lost any keys, and the checks judge what it passes over, what its hold keeps and whose `take` it stops.

**Tests.** The stories in `attempts/` that name a prelock, and five cases of the conformance suite, beginning with `a_contested_row_is_free_to_the_next_attempt`.
