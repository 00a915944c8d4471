# Transactions failed as `overloaded` for seconds after a burst

**Found by** [a run of `scripts/saturate`](../backlogs.md#what-it-costs) whose clients were saturated.

**How it showed.** In the simulator, a load of 200 transactions a second was refused in part for 3 to 4 s after a burst of 8,000 a second, although nothing waited any more.

**Cause.** A coordinator whose calls pile up admits only a share of new transactions. That share grows by a factor of e in 1.5 s at best, from as little as 2%. It took no account of how many were asking.

**Fix.** The coordinator counts them (`router/demand.rs`). While they are under a third of the burst's rate and answers are prompt, the share is raised in proportion. That admits no more a second than during the burst, and ends as soon as the burst returns.
Letting the share grow faster was not tried: its slowness is what keeps a saturated link from swinging.

| Four seeds | Commits in the burst | Refused in each second after it |
|---|---|---|
| Before | 3,881, 3,843, 15,083 and 15,080 | 133-167, 83-146, 9-82, 0-11 |
| After | The same | 29-62, then none |

**Cost.** None while nothing is throttled. It was not measured on real processes.

**Why the tests missed it.** They allowed two seconds for recovery, after a smaller overload.

**Test.** `nobody_is_refused_once_a_burst_has_been_worked_off`.
