# Transactions failed as `overloaded` for seconds after a burst

The two counters below are gone. [The last section](#the-fix-that-replaced-these) has the present fix.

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

## A second cause: the gates stayed cut

On busy cores `scripts/saturate clients 20 200 8000` still refused for up to 26 s. I logged the reason for each refusal. None came from the share above, or from a node. The 1,230 after the burst came from the gates at which new transactions wait for a leader's window.

**Cause.** A gate tolerates a wait of 2 s, and an overload cuts that to 0.1 s. It rises again only after a second without a refusal, or five if a gate of the same node has refused much.
On a busy machine the usual load waits for over 0.2 s every second or so. Before the burst that cost only time. After it, each such wait was refused, which kept the gates cut.

**Fix.** While a node's gates are cut, the coordinator counts the transactions that want it (`router/bursts.rs`). Once those are a third of the burst's rate, the gates start afresh. If the burst is back within 2 s they are cut at once.
Transactions now count as they arrive, and the burst's rate is an average. It was the last count, so one that spanned the burst's end could hide the lull.

| Not taken | Why |
|---|---|
| Letting the tolerance rise while little is refused | A mild overload would then have a queue of 2 s for good |
| Comparing arrivals with what was admitted during the burst | In the traced run that was 933 a second, and the usual load 1,000 |

In the test, the old code refuses 16% of the usual load for as long as it runs, and the new none after the first second.

**What is left.** A burst of under three times the usual load is not seen to end. A node's own tolerance has the same rule, and cannot count arrivals, since coordinators refuse for it. Neither was seen on real processes.
On those the fix is not proven: in three pairs of runs, at a load average of 130 to 200, both builds stopped refusing within 2 s in one, and both went on in two, the new one at about 60% of the rate. Those runs were not traced.

**Cost.** If the load after a burst is an overload too, it begins again with waits of up to 2 s.

**Why the tests missed it.** Their machines had a steady speed.

**Tests.** `a_load_that_only_waited_before_a_burst_only_waits_after_it` and `a_pause_in_a_burst_does_not_let_its_queue_grow_again`.

## A third: a share that had sunk to 2%

Two traced runs of the new build had no refusal at a gate after the burst. In one, answers still took seconds, so the refusals were right. In the other the link had drained after 3 s, and refusals went on for 4 s more.
The share had sunk to 2% while the link carried what had been admitted earlier, so the lull raised it only to a sixth. In a lull with prompt answers it now grows five times as fast, until nothing is refused.
Two more pairs of runs, with both fixes and at a load average of 60, did not tell the builds apart. In the nine seconds from 1 s after the burst, the old refused about 700 and 100, and the new 200 and 900.

**Test.** `a_network_that_has_drained_after_a_burst_is_soon_used_in_full`.

## The fix that replaced these

**Cause.** All three were one mistake: what had been cut could not learn that there was capacity to spare, so it guessed that from the number of arrivals. A burst of under three times the usual load was never seen to end, and a node cannot count arrivals at all.

**Fix.** Time without a queue is that evidence, so a tolerance now rises whenever its wait is under 25 ms, even just after a refusal. A mild overload still keeps a short queue, since its queue is never empty.
The coordinator's admitted share has become a window, which holds nobody back once the load fits in it. [The design](../one-rule-refuses.md) has the figures.

**Tests.** `nothing_is_refused_after_a_mild_burst`, which failed before, and all of the above.

**What is left.** Behind a saturated link the transactions that were admitted go on filling it after the burst, and newcomers are refused until they are through. With `scripts/saturate clients 20 200 8000` that took 8 to 9 s, at a falling rate.
