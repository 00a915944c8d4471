# The benchmark driver

## An audit that does not collect the records

The full run is 150,000 transactions a second for five minutes: 45 million records on 40 slow machines, against 30
million accounts. Three ways to audit that:

| Option | Cost at full size (estimated, not built) |
|---|---|
| Send every record to the leader, and replay them into arrays | About 3 GB into one process, then one process reads the whole store |
| Each worker reads back the rows of its own records | About 110 million point reads, and balances still need a sum across workers |
| Each side adds up weighted hashes, and the sums must cancel | Scans only, and 3,072 small sums from each worker |

I built the third (`books.rs`). Its price is the diagnosis: it says that a seat was lost or sold twice, or which
accounts modulo 1,024 are wrong, but not which row. Orders and ledger rows are keyed by their coordinator, so those are
compared exactly, and name the row. On one machine an audit of 1.1 million rows took 1.1 s. A test writes to an account
behind the driver's back, and the audit fails.

## The journal of a coordinator that will be killed

Settling a killed coordinator's commits needs their tokens on record before they are sent. A write for each commit is a
system call for each commit. Instead the journal is buffered, and a coordinator is told just before its cut, from when
it writes through. The store is not told anything. A coordinator that dies unasked fails the run.

## Smaller choices

- Coordinators send samples, not histograms. A sample is about 15 bytes, and the leader gets a series by the second
  from the same data.
- Wall clocks of different machines agreed only within tens of milliseconds, which is more than the figures measured.
  The leader aligns monotonic clocks by the quickest of 16 round trips.
- The first storm was cut at a fixed time after it was staged, and showed its locks free after 4.3-4.6 s. That only
  measured the phase of the heartbeat. It is now cut just after a renewal, and shows 5.01-5.13 s.
- `heartbeats` measures the payments before and after, and compares with the mean. At first it had no warm-up, and
  so measured a store that had flushed nothing yet. That overstated the cost of the heartbeats.
