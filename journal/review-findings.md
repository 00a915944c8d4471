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

## A later reading: disk format 2, the crews and the tripwires

A model that had written none of it read the changes from 81059a0 to dc63dbc.

| Found | How | Now |
|---|---|---|
| A prewrite or commit that fills a frame made a log entry of 17.8 MB, which no peer accepts. Splitting staged writes had gone with the copies of replaced rows, and had also been their only bound. The library never sends one. | Asking what else each removed line had done | At most 4 MiB of writes in a request |
| Two local clusters that started together could choose the same ports. A probe's listener could also live on in a child that another thread was starting. | Looking for why `a_machine_is_replaced` had failed once. Its message was lost, so this is only a likely cause. | A process hands out ports in turn, and its probe does not listen. |

Nothing was found in the store, by reading or by these:

| Check | Result |
|---|---|
| A throwaway model test: tables of 512 bytes to 4 MiB, hot keys, deletions, restarts during replays, and copies that replace their source | 616 seeds right. It caught both of two planted faults in collection. |
| Three nodes of 81059a0 took 513,000 writes and were killed. The new build read each key at each commit timestamp and one below. | 1,025,800 right |
| The same with a history of 25 s, so that part had expired | 486,802 right, and 488,592 refused as too old |
| The upgrade fails at each write and each sync, with and without a power cut (kept as a test) | Nothing lost |

Left as it is, from reading alone:

- A full merge takes a replaced version to be as large as its successor. Deleting a few large rows among many small ones
  therefore starts none, and their space waits for a merge by size.
- The upgrade holds all the versions of one key in memory.
- The gateway reads no echoes once the application has closed its side. [That stays a limit](gateway-liveness.md).
