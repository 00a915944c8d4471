# Judging refusals

**Problem.** Testers found four wrong answers in 0.4.0 that neither the seeds nor `chaos` had shown. Two were refusals, and nothing judged a refused `take`, a key that was passed over or a lock's conflict. The other two needed features together that no workload combined.

## Options

| Option | Result |
|---|---|
| Judge refusals on the old workloads | A claim that was rolled back may stay on a shard for a time that depends on the faults. On a few shared keys some such claim soon excuses everything. Not tried further. |
| **New keys for each sale, and every such claim an excuse for good** | Chosen. The judges need no timeline, so they hold under any fault. |

A shard soon asks for a verdict that it has missed, so random cuts seldom hit the case. The shape `selling` drops three in five of the verdicts that coordinators send. `chaos` stops a transaction as its verdict arrives, and abandons it.
It draws these sales only once the cluster has format 7, since 0.4.0's nodes would fail them during an upgrade.

## What they catch

Each bug was put back, and run on 120 seeds of `selling`. `chaos` ran for 30 s with all of them, and for 20 s with the last alone.

| Bug | Seeds that failed | `chaos` |
|---|---|---|
| [A serializable counter](bugs/serializable-counter.md) | 18 | `write_skew`, once |
| [A guard key](bugs/guard-of-an-unheard-detach.md) | 15 | `stale_snapshot`, 11 times |
| [A freed seat](bugs/seat-of-an-unheard-detach.md) | 65 | `wrong_answer` |
| [A reverse scan](bugs/reverse-scan-pins.md) | 46 | `wrong_answer` |
| [A negative add after a hold](bugs/take-after-a-holds-commit.md) | 28 | Not judged |
| [A webhook's return](bugs/take-after-a-holds-commit.md) | 25 | `wrong_answer`, 4 times |

Only its story shows [the take that had stood in line](bugs/take-after-a-wait.md).

The simulator's first judge missed nearly all refusals for two reasons. A first call that fails discards its identity, whose claim then passed for a rival's. And the next buyer asks in the very microsecond of the acknowledgement, which did not count as after it.

## Read, and found sound

- **Rows that expire** and **packed rows** get ordinary versions above every read, and neither touches a key that is held or shared.
- **A split** copies the last holders, the holds' kinship and the unfolded deltas, and gives a floor to a delta that leaves its primary.
- **`undo_unheard`** restores rows in the order noted. That would be wrong for a key that is noted twice, but each call starts a new list and names a key once.
