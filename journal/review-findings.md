# What a reading of the code found

By the time of this review the simulator had passed 30,000 seeds. So the reading looked for what its coordinators never
do: type a token, fill a frame, open 200,000 transactions, or sleep through a whole history window with a commit in
flight. Each suspicion got a test first. The test had to fail before the fix and pass after it.

## Bugs

| What went wrong | How it was seen | Fix |
|---|---|---|
| **P3.** Settling a token from another cluster, or a mistyped one, raised the shard's mark by up to 60 s. Later commits landed in the future, and new transactions did not see them. | Asking which timestamps come from outside. A read after an acknowledged commit returned nothing. | A rollback above the mark waits for the oracle to vouch for it. |
| **P2.** Once a verdict is collected, a stray lock's watch makes up "never opened". Commits and rollbacks knew to distrust that, but heartbeats and lock calls passed it on, so a coordinator that had slept could report a commit as rolled back. | Listing every place where a verdict leaves the primary. A scripted shard drove the coordinator. | The coordinator does not believe it of a record that it saw open, once it has sent a commit. |
| **Lost update.** A record that opened while a newer horizon was on its way could commit below that horizon, and miss a deletion that had been collected. | Prewrites checked the horizon, and commits did not. | An unlocked, absent row below the horizon is "too old". |
| `run` repeated work whose commit had been cancelled, if the closure had handled a transient error earlier. | Ten attempts against a real node, where one is right. | A commit forgets earlier errors. |
| An early grant that expired while the oracle was away left its ceiling as the mark. No commit could land on that shard until the oracle was back, and after a minute's outage not for another minute. | The oracle's time stands still without a leader, and the ceiling's does not. Two stories. The simulator found the second half at the same time. | The leader that made the grant needs no ceiling, and none is made from a stamp older than 3 s. |
| A store trusted a manifest whose new name had not been synced before a kill. The log is trimmed by its checkpoint, and a power cut then brought back the older one. | The log's recovery syncs what it finds, and the store's did not. Stopping at each sync of a checkpoint in turn: the fourth lost it. | Loading syncs the folder. |
| A lock request that fills a frame made a log entry of 17.6 MB, which no peer accepts. The library never sends one. | Comparing each message's worst size with what its receiver takes. | At most 4 MiB of keys in a request. |
| The verdicts of 200,000 transactions (4.2 MB), or 100 waiters behind 4,000 holders (4.8 MB), made a message past a peer's 4 million decoding steps. Every repeat would have been refused too. | The same comparison. The simulator has no frames. | Verdicts and watches are split, and the report of waits is cut. |
| One-shot commits were never refused under overload, and wait only for the log, so they could outrun the store. | Listing every way to begin a transaction. | They are refused like the others. |
| A 5 KB get of 800 large values took 900 MB in a gateway that was given 16. | Scans were paged, and gets were not. | Gets go in parts of 128 keys. |

## Suspicions that were wrong

- A merge that drops an expired deletion does not uncover an older value, even when it is interrupted: it drops only
  when no run is below it, and the inputs are masked key by key.
- A recycled log segment cannot pass off old records, and a torn record's remains hold no salt.
- A staged value cannot outlive its verdict. Its shard's report stays under any timestamp that it can commit at.
- A snapshot that is scanned while deletions are being collected is made right by the replay.

## Left as it is

These come from reading alone.

- The values of locked rows stay in a coordinator's memory, up to 100,000 of 1 MiB.
- A raw request can still lift a mark by up to 60 s. Coordinators are trusted; only tokens come from applications.
- Marks are kept for each user. A node that is run by one user, then another, and then by the first from an old copy of
  its folder, within one boot, would take that copy for current.
