# A serializable run that only read a busy row used up its attempts

**Found by** an independent tester (a model), who compared the release with 0.4.0. No release had it.

**How it showed.** The work read one row and took 0.2 s. A rival changed that row every 30 ms, through `skip_locked`, `lock_first` or a `lock` that does not wait. After `finalize`, eight or nine runs of ten failed as `conflict`. On 0.4.0 each took two attempts.

**Cause.** A weak [prelock](locks-of-a-retry.md) gave way to such calls, and the prelock of a row that is only read never becomes firm.

**Fix.** Only a second attempt's prelocks give way. The shard already knew the attempt's number, so no message changes.

| Not taken | Why |
|---|---|
| A firm prelock once the row has been lost twice | The coordinator cannot tell a counter from another row, and a firm prelock stops a counter's sales behind a basket |
| Never giving way | Most runs end with their second attempt, which often wants other seats than the first |

**Cost.** Such a run takes three attempts. From the third on, others pass over any row that the run has lost, even if it no longer wants that row. 0.4.0 did so from the second.
Work that reads a busy counter and takes over a second [must still lock it](serializable-buyers-starve.md).

**Why the tests missed it.** One story showed that a prelock gives way, and another that a reader gets through beside rivals that wait. None had both. The seeds do not judge that a run gets through.

**Test.** The story `a_third_attempt_gets_through_beside_rivals_that_do_not_wait`. In the tester's script, all 15 such runs commit at their third attempt.
`slow_work_that_reads_a_busy_counter_gets_through` is expected to fail.

## Work that also waits for a row

The next tester, a model too, showed that all ten attempts still failed if the work also locked a row for which it had to wait. Every attempt released its weak prelocks before it stood in line.

From a serializable run's third attempt on they now stay, and count as earlier locks, as firm ones do. If its wait closes a cycle, it releases them and goes on.
**The cost:** writers of the row wait as long as that attempt does, and a rival that holds other rows and closes such a cycle fails as `deadlock`. 0.4.0 did both from the second attempt.

**Test.** The story `a_third_attempt_keeps_its_prelocks_while_it_waits`.

## A resumer failed as `deadlock`

**Found by** a third tester, a model too. A third attempt has only read a row, and waits for a seat. The seat's owner or resumer then locks or writes that row, and failed in 16 trials of 16, as on 0.4.0.

**Cause.** The shard's deadlock search picked the youngest and knew nothing of prelocks, although the run could have let go.

**Fix.** A cycle through a weak prelock ends that transaction's prelocks on the shard, and fails nobody. No answer rests on a prelock. The run may then conflict once more.
Dropping prelocks at every wait instead fails `a_third_attempt_keeps_its_prelocks_while_it_waits`.

**Test.** `a_resumer_gets_a_row_that_a_waiting_retry_has_only_read`.

## What is open

**Quick work starves, and stalls the sales.** A run reads a counter and waits for a row whose holder adds to that counter. The holder's commit waits for the prelock, which no deadlock search sees.
So attempts 3 to 10 each stand for 0.5 to 1 s, and then lose. All 12 runs failed, after 9 s each. They failed on 0.4.0 too, but the stall is new: sales fell from 25 a second to 4, against 22 on 0.4.0.
Locking both rows in one call gets the run through at once, though buyers that take them one by one can then fail as `deadlock`. The test is `quick_work_that_reads_a_counter_and_waits_for_a_buyer_gets_through`.

No design gets such work through. She has read the counter, and gets the seat only after its holder has changed the counter, so she must conflict. Slow work poses a choice: either the sales stop for all of it, or it loses.
