# Seeds that fail

**Found by** new seeds of the simulator. None shows a wrong answer or a lost commit. None is fixed, and none has an expected-to-fail test. [Earlier seeds](open-seeds.md) have a list of their own.

A seed replays only at its commit:

```sh
cargo run --profile sim -p leasehold-sim --example seeds -- --shape sick --from 1112 --trace
```

## Sick and stormy

From 3,100,000 on, about 3,000 seeds of `sick` and 2,700 of `stormy` ran, and [three failed](../leaders-follow-capacity.md#seeds). So did two of the first 1,500 of `sick`.

| Seed | Commit | What shows | What is known |
|---|---|---|---|
| `sick` 3102438 | 7e761992 | A shard has no leader in time | It was handed back to a node whose link had begun to fill 0.6 s before, and that leader was replaced after 1.2 s. A node takes a second to notice its link |
| `sick` 3102973 | 7e761992 | Calls wait 2.2 to 2.7 s | One node's link was congested, beside moves and damaged rows. Not traced |
| `sick` 1112 | 7e761992 | The audit meets a damaged row | Both replicas that had applied entry 86 were damaged there, and the third was at entry 50. Why the simulated operator did not give the row up is not traced |
| `sick` 1487 | 6369ecf0, 7e761992 | Reads get no answer | The only sound copy of their rows was behind a link of 4 kB/s. Why a scan gave up after 7.6 s of its 10 is not traced |
| `stormy` 3100944 | 7e761992 | A holder that "kept reaching" its shard loses its lease | It had heard no node for 2.4 s of a 2 s lease, while the shard had no leader. The judge probably looks back too little. That is not confirmed, so a breach of P5 is not ruled out |

## Regions

[Five failed](../regions.md#seeds) of 710 from 1,000,000 at 97008067, and four of 3,000 from 2,000,000 at 7e761992. The zones are up to 70 ms apart.

| Seeds | What shows | What is known |
|---|---|---|
| 1000115, 1000377, 1000709, 2002892 | A congested leader is replaced late | Its follower first tries its own link |
| 2002974 | A leader that loses large packets is replaced after 1.0 s | A long link is given four round trips before it is tested |
| 1000404, 2000313, 2001974 | A `lock_first` takes 2.0 to 3.5 s, where the judge allows 2 | Its client is not with the leaders. It tries group after group, or first has to find a way round two nodes |
| 1000451 | A new shard waits for an operator | All three of its folders were copied, one before its replica was born. The zones seem to have no part in that. Not traced further |

Two such failovers as a lease ends would not fit into P4's 2 s. No seed has had both. The next thing to try is to take the distance out of a link's allowance.

On real processes, leaders also [drift out of the first zone](../regions.md#what-i-got-wrong) when every node is starved, since a leader loses more time than an idle follower. In one run only 7 of 13 groups were back after 60 s.

## A planted bug that is not caught

`receipt_outlives_an_accepted_risk` passes the story that `caught.txt` names for it, `p1_an_accepted_risk_cancels_earlier_receipts_before_finalize`.
Format 7 also logs the boot, which [masked it once before](masked-planted-bugs.md). The story therefore runs before `finalize`, but format 7 has since become the oldest. That is the likely cause, and was not checked on an older commit.
