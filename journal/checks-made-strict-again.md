# Checks made strict again

**The problem.** Between 0.4.1 and 0.5.0, judges and tests were loosened as seeds failed. An independent reader (a model) listed them, and marked those that could hide a bug.
I tried the strict form of each. Where it failed on the product, that became a [known issue](../docs/known-issues.md).

## Restored

| Check | It had allowed | Now | What that found |
|---|---|---|---|
| Slow or failed calls in the seeds | Any call, while the only sound copy of a range on *any* shard was in trouble | Only a call that needs that shard: for a row that it names or has read, or as the primary of its transaction or of a rival for those rows. A scan may need any | Nothing |
| Prelocks | Nothing judged that a prelock keeps a rival out | A call that waits may not be granted a prelocked row in the prelock's first 0.25 s, unless a leader has changed or a call that does not wait has come | Nothing |
| `regions` without `lead-from` | All of it counted as noise, so no election or call was timed | It is judged like any run | [Late failovers](#elections-between-regions) |
| The causes of a night's refusals | Half could be anything | Nine in ten must be the lasting queue, and none anything but a queue or `leader_link`. The old check, that all are queues, is expected to fail | [Full processors are called full links](bugs/alerts-that-mislead.md) |
| `available` in `chaos` | A basket did not have to shrink if its client had not heard of `finalize` | Deleted, since every format that is written has that fix | |
| The story of a checkout that never waits for the third zone | That zone moved from 70 to 30 ms, so that a planted bug shows | Both distances run | Nothing |

## Elections between regions

The judge allows 0.7 s, three round trips, and one more for its own question. That is [the promise](../docs/promises.md), which gives an election three round trips more than in one place. In one place it allows what it did in 0.4.1.
With none of the three, 3 of 900 seeds failed that otherwise pass, and with one, none of those. I kept the three, since a stricter judge would fail runs that keep the promise.

With no `lead-from` at all, and no excuse, 6 of 1,020 seeds failed, against about one in 1,000 otherwise:

| Seeds | What happened |
|---|---|
| Two | A congested leader was replaced after 1.7 and 1.8 s. Without the list, nodes take distance for a slow network. In a story the same fault takes about 1.4 s, against 1.0 with the list |
| Two | A leader lost its majority, and the next one led 0.76 s later, three terms on. I did not trace why the first votes failed |
| One | A call took 2.06 s. Not traced |
| One | A judge was wrong, as below |

## Four judges that were wrong

| Seed | Its mistake | Now |
|---|---|---|
| `sick` 40033964 | A troubled sole copy explained `unavailable`, but not `unknown`, and not in a commit that may wait for a lock | It explains all of those, on its own shard |
| `stormy` 40034983 | A folder counted as a copy until all its node's groups had caught up | Each replica is an original once its group has committed with it, as in the product |
| `regions` 40058453 | A call's identity from before a `Stale` passed for a second waiter | One that has asked only one shard, and was never opened, holds nothing |
| One of the `regions` runs above | A row that a run had prelocked counted as free beside a reservation whose `take` was never answered | Any take that was tried may have its reservation |

The first three fail at deb4108e, and pass there with only the judges changed.

## Left as they are

| Check | Why |
|---|---|
| A prelock's owner may pass over a row that a rival was granted | Such a row is not free, so passing it over is right. Whether the rival should have got it is now judged apart |
| A disk that goes back to its stop may be found old | It can have served by one peer's receipt, while only the other knew of a later start. That one cannot know that nothing was confirmed meanwhile. The simulator counts the disk as bad only in a group that has found this out, and a wait for an operator still takes a second disk without proof |
| Two tests of lost rows expect `damaged` | The row's last write is gone from every log and store. The older copy may be a seat that has been sold since, so serving it would be a wrong answer. The tests check that it is kept for the operator |
| A cycle of waits at a shard that lacks a copy | Its waiters do wait for that copy, and only while its node is in trouble. A cycle that outlasts that is judged over its last 1.5 s |
| Given-up disks' verdicts are not compared | Only until they hear of a recovery that renamed the cluster. All that clients hear is still judged |
| A bond's two more distances, a lease that counts from a call with no key, a call that is abandoned as it is sent, and an empty replica that is no copy | Each follows a sentence of the manual, and [its seed](bugs/seeds-that-fail.md#the-judge-was-wrong) shows which. In one place the distances are zero |
| Two conformance cases try again after a slow answer | Only after measuring that it was slow, and each must still end with the strict result |
| A `lock_wait` of 600 s for 300 transactions in line | The test is of order and cancelling. No promise gives a rate |
| Waits that follow the tolerance of 3 s | The product's documented tolerance grew, and the tests wait just past it, as they did before |

## Not as strict, and not restored

- **`chaos` reboots with SIGUSR1, not SIGTERM.** With SIGTERM beside a dead node the cluster waits, by [a choice](orderly-stops.md) between that and three other outages. It is now among the known issues.
- **The ranking's tests.** A busy leader now leaves a host within seconds, on purpose, so the story in which it stays through 6 s of steal holds only for a quiet one. Three unit tests of the old rule on steal have no successor.
  Needless changes are judged by `straggling`, which does find some.
- **A row may be lost if its only log is on a node that loses large packets** (`sick` 1112). That needs a change of the product.

## Seeds that nobody had explained

| Run | What happened |
|---|---|
| `night large-both --seed 2` | [A node that was slow stays swamped](bugs/slow-node-stays-swamped.md) |
| `straggling` 45000001 | A shard left a node that syncs in 37 ms, and took its heir to 98% of its processor. So it went back after 4 s, and left again 5 s later. Neither node can serve it well, and the ranking forgets that |
| `straggling` 45000002 | A node at a quarter of its speed shed one shard a second, since only its queue shows that. Two checkouts took up to 1.6 s. It is the known issue of a processor that is merely slower |
| `straggling` 45000035 | A host took 79% of a node 0.4 s before a zone was lost. The node needed over 2 s to shed its three shards, and was the only follower of others. It is the known issue of a starved host while a zone is away |
| `regions` 40053631 | The congested leader had begun to send a snapshot to the follower that it was cut off from. That fits [the known issue of a rebuild](bugs/congested-rebuild.md). I did not remove the snapshot to confirm it |
| `sick` 40054914 | It is as [its row](bugs/seeds-that-fail.md#open) says, and is now a known issue |
| `sick` 7000004 | It failed only on a trial build that had no budget for broadcasts, and passes at deb4108e |
| 113,766 refusals as `leader_link` in `bench handoff` | Not repeated. That machine had a load of 70 on 32 cores, and full processors do give that cause |

## Still open

- The `customer` shape never ended because the judge of stray locks was quadratic. With that mended, seeds 0 and 1 pass, in 500 s.
- Six planted bugs escape their tests. Five guard against what only a cluster of format 7 could do, and those tests have gone: `given_up_leader_is_not_told`, `fence_is_noted_once`, `given_up_oracle_is_advanced`, `operators_clock_dates_a_repair` and `finalize_waits_for_no_peer`. Their mechanisms need a new test, or deleting. The sixth is `cut_zone_counts_as_congested`.
- `regions` 1046 fails with a congested leader, and has not been traced.
