# What the simulator found

Seed numbers are of the commit named. Most of them mean another run on later code.

## Bugs in the product

| Bug | Showed as | Fix |
|---|---|---|
| **A lost commit.** A node was removed from the meta group and added again. A replica that had missed both changes won an election with the vote of its empty log. | Timestamps went back. One seed in 12,000. | a8b9adf |
| **A wrong read.** A first lock carries no timestamp to the other shards. One arrived more than a history window late, after the row had been deleted and the deletion collected. It was granted as absent since for ever, and shown at the primary's old timestamp. By reading, a waiter that the horizon passes had the same hole. | Seed 20000662 of a551706, after 100,000 others had shown no wrong answer. A story reproduces it. | A grant is true only from the horizon on |
| **A lost update.** A first grant is logged before its timestamp has come, so the next leader's record has none. A late copy of the first request gave it a new one. The primary raised the transaction's next lock to that, although it had read at the old one. The lock missed its conflict, and the commit overwrote a row that had changed since the read. | Seed 81694209 of 7269573, after more than 700,000 others. | b10db33: a pinned timestamp is never raised |
| **A zombie committed.** A restarted replica took a 14 s old reading for its lease clock. See [lease-clock.md](lease-clock.md#the-first-reading). | Seed 81020292. | a25224d |
| **A move was called off after the old replica had gone.** The meta leader took the newcomer for dead across a cut. The group dropped it, which left two voters. One was down, but a new leader takes every follower for live. | A shard without a leader for 4 s: seed 81668372 of 7269573. | 44d49b9: the move stands, and only followers that have answered count |
| **A replaced entry was applied.** With followers applying on another thread, one could apply an entry that the same round had replaced. | Caught before the server switched it on. | a90437a |
| **A follower never caught up.** It was down for 256 appends, and its next entry had left the leader's cache. Raft could not send the entry, and the reader of old entries waited for a window that never emptied. It called itself healthy, so the shard ran on two copies for good. Default settings reach this under load. | Only the last check, that replicas hold the same rows: seed 1406 of 4d72612, 3 in 6,000. | ca964e7 |
| **Probes doubled every round trip.** Two transactions waited for a reading from a leader that was elected and not yet serving. Each answer resent both calls. | 3 million messages in 200 ms: seeds 340, 491 and 801 of 4d72612, 1 in 300. | 2f17b62 |
| **No snapshot before serving.** A new leader needed a follower for its majority, and sent snapshots only once it served. | A shard without a leader for good. | 99aed3f |
| **The same after a restart.** The leader had forgotten that its members were committed, and would send no snapshot until they were. | Seeds 190 and 4013 of 4d72612. | ca964e7 |
| **The newest log had no store**, so it never stood, and the others would vote for nothing older. | A shard without a leader for good. | 99aed3f |
| **Floors that nobody could reach**, set by a learner or by a log that was lost since. | A replica that never rejoined. | a8b9adf |
| **An outage of the oracle was served twice.** A first grant's ceiling was the last stamp plus local time, but the oracle's time stands still while it is away. An expiry made that ceiling the shard's mark, and the shard then committed nothing for as long again. | An hour's jump of a node's clock stopped the final commit: seed 662. A story then showed it with no clock fault. A reading of the code found it at the same time. | d736ef3 |
| **Timestamps were asked for ever of a removed node.** It still answered probes, and every other node was still suspect from an earlier restart, since a suspect is sent nothing. | 2 of 100,000 seeds on 58a9dc6: 10045735 and 10071264. | The others are probed |
| **A wiped node refused a timestamp**, and the coordinator reported that instead of trying another node. | A call failed in an undisturbed cluster. | 90a32cd |

Most were failures to recover, not wrong answers.

`chaos` found one that the seeds had missed. A commit gave up its wait for a row, stopped renewing, and reported
the expiry that followed instead of the wait (bbce1d2). It takes a coordinator that reaches only a follower which
has no link to the leader, and two independent cuts rarely lined up for a whole lease. That is now a fault of its
own, and a story.

| Commit | New seeds | Failed |
|---|---|---|
| 58a9dc6 | 100,000, and 12 of the `customer` shape | 2: the removed node |
| a551706 | 20,000 | 1: the wrong read |
| a6c5bf6 | 72,000 | 0 |

The wrong read took more than 100,000 seeds to show, so a clean run of that size leaves room for others as rare.

## Bugs in the simulator

Each made a sound run look broken, or hid a broken one.

- **No limit on events.** The first run of 100 seeds did not end, and I lost ten minutes. I never saw why; the
  doubling probes are my guess. A run now fails after a million events for each node.
- **A verdict was dated from when it was applied.** For a few minutes leaders answered before they applied, and 1% of
  seeds showed two holders. A verdict is now dated from its entry.
- **An inspection that met a planned handover** was read as "no leader". It now asks again for 300 ms.
- **An inspection that an election delayed** showed locks that a coordinator took after it had woken.
- **Copies delayed by 2 s** kept a dead leader alive to its followers. I had counted a network that only repeats as
  timely. It is not, if the repeats are late.
- **A rollback that could not get through** ended in an expiry, which I took for a lost lock.
- **A relayed request lay behind a cut for 12 s**, and then took a stray lock that I took for one never freed.
  My first correction excused any relayed lock under any fault, which was weaker than P4. Only a cut that holds the
  relaying node's messages does now.
- **The `customer` shape** spent minutes in the checks, which searched every fault for every transaction.

## What the planted bugs showed

The first round planted 21 bugs, with 2,000 seeds each.

| Got past | Why | What changed |
|---|---|---|
| A leader that reads without confirming itself got past everything | Its own timer always deposed it before a successor could commit, so no stale read could be seen. I had assumed that pausing it was enough. | Nodes' clocks now stand still during some pauses. That was not enough: the woken leader read all its sockets in one round, and so saw its successor first. It now reads them in a random order. |
| An acknowledgement before fsync took 429 seeds, and in a later round got past 3,000 | It needs a power loss on two nodes within one sync. | Every acknowledgement is now checked against the disks directly. |
| A commit that ignores expiry, and a heartbeat that revives a lease, got past the seeds | The sweep always got there first. | Some zombies now sleep together with their whole shard. |
| History collected under a lock got past the seeds | Collection starts after 6 s of peace, and runs were short. | One run in eight is three times as long, and shards can lose touch for 16 s. |
| A release that ignores sequence numbers got past the seeds | Few transactions asked twice for one row. | A kind of transaction that does. |

In the last round stories caught all 23 bugs, and the first 3,000 seeds all but history collected under a lock.

1,500 seeds ran 96% of the lines of `leasehold-core` and `leasehold-coordinator` (7cf3b6b, `-C instrument-coverage`).
The rest were mostly bad input, operators' commands and full queues. Prewrites on the primary were nearly unused, so
large values are now drawn more often.

## Choices

- **Truth comes from the logs.** A commit whose answer was lost has to be settled before reads can be judged. Asking
  the primary afterwards fails once the verdict is collected, and guessing from reads is weaker. So the simulated disk
  shows each verdict. Everything else is judged from what applications saw.
- **Conditions come from a timeline, not from the kind of seed.** Marking whole seeds as gentle would have been
  simpler, but then the calm stretches of wild seeds would judge nothing.
- **Half of the faults in each seed**, rather than all of them at a low rate. I did not measure the alternative.

## Known traps, and the story for each

These are failures that other stores have had.

| Trap | Story, or why it cannot arise |
|---|---|
| A secondary's lock lands before the primary's record | `p2_a_rollback_record_stops_a_late_first_request` |
| A rollback record is collapsed into a later one | `p2_a_rollback_outlives_every_retry`, `p2_a_first_request_is_stale_before_its_verdict_is_collected` |
| A transaction switches its primary | An identity has one primary for life. `p2_an_abandoned_primary_has_no_say` shows the change of identity. |
| An abandoned primary's verdict is applied to real prewrites | The same story |
| A commit's answer is lost, and the coordinator cleans up | `p2_an_unknown_commit_is_never_cleaned_up` |
| A late lock request reopens a committed primary | `p2_a_late_lock_does_not_reopen_a_commit` |
| A replayed request takes a lost lock again | `p2_a_replayed_lock_does_not_save_a_lost_one` |
| A stray lock is rolled forward | `p2_a_stray_lock_carries_no_value` |
| A repeated prewrite commits twice | `p2_a_late_prewrite_writes_nothing` |
| A repeated commit meets another's lock | `p2_a_repeated_commit_finds_its_verdict` |
| A lock is granted already expired | `p5_a_long_wait_ends_in_a_fresh_lease` |
| A retry stops the heartbeats | `p5_renewal_survives_a_retried_call` |
| A secondary looks expired | `p5_only_the_primary_measures_a_lease` |
| A stalled leader's revocations are applied | `p5_a_stalled_leader_expires_nobody` |
| Elections restart a lease | `p4_elections_do_not_restart_a_lease` |
| Heartbeats use up the write budget | `p5_heartbeats_do_not_grow_with_transactions`. The simulator has no CPU to use up, so `leasehold bench heartbeats` tests the rest. |
| The oracle's clock jumps and returns | Nothing reads a wall clock, and leases use no timestamp: `p4_expiry_needs_no_oracle`. |
| A re-elected oracle serves from memory | `p3_timestamps_survive_the_oracles_elections`, `p3_a_new_oracle_starts_above_the_old` |
| A restarted replica votes during a read lease | There are no read leases: `p3_a_deposed_leader_serves_no_read`. |
| A new leader reads behind an acknowledged write | `p3_a_new_leader_sees_the_last_commit` |
| Collection misses a lock | Shards never merge, and each reports its own oldest lock: `p3_history_waits_for_a_lock_that_needs_it`. |
| Collection resolves a live transaction's locks | `p3_a_live_transaction_outlasts_the_history_window` |
| A waiter queues at a deposed leader | `waiters_rejoin_a_new_leader` |
| A handoff costs a message for each waiter | `a_thousand_waiters_cost_one_watch` |
| A cycle is missed after the holder changes | `a_deadlock_is_found_when_the_holder_changes` |

## The last run

About 70,000 further seeds on `7dc134f` had three failures. None was a wrong answer.

| Seed | Check | Cause | Fix |
|---|---|---|---|
| 40039062 | P5 | A replica had moved to a node that the coordinator's map did not list, and then a cut left only that node. The coordinator asked for a map only 1.5 s into a search, which was too late. | A heartbeat that goes to all replicas also probes a few other nodes, whose answers name the newer map. |
| 40010447 | P4's inspection found no leader | A replica that was being removed saw its leader's connection reset, stood at once, won, and then learned of its removal. | It stands last. |
| 40024249 | A call took 2.9 s | A shard's leader was cut off from both other meta replicas, and its detours went only to those. | One other node, in turn, passes the request on too. |

Each was diagnosed from its trace. A change to the messages also changes what a seed draws next, so that these three now pass
is weaker evidence than a story would be.

About 70,000 more on `a352a9e`, with those fixes, had four. Again none was a wrong answer.

| Seed | Check | Cause | State |
|---|---|---|---|
| 50028827 | Recovery | A replica restarted while it received a snapshot. A late copy of the first chunk began the transfer again, the sender was two chunks on, and each waited for the other for good. | Fixed: a gap refuses the transfer. |
| 50009025 | P4's inspection found no leader | A leader that was being moved handed over to a replica that a cut kept from winning. | Fixed, [below](#leader-gaps). |
| 50069844 | The same | A leader's log stalled, and it handed over only 1.4 s later. | The same. |
| 50043495 | P5 | A commit's lock wait ran out, so its coordinator gave the transaction up and stopped renewing. The rollback could not get through, and the coordinator was killed before it could report the timeout. | Fixed, [below](#calls-behind-a-cut-link). |

So about one seed in 20,000 failed a check of time or service, and each batch found something new.

100,000 new seeds on `95aa859`, the last change to the store, had two failures and no wrong answer. Both were inspections that
found a shard without a leader (60004415, 60095223). Both are [below](#leader-gaps).

## A workload that was narrowed, and put back

Two seeds (1019228 on `c90774d`, 2007100 on `662913a`) failed recovery because megabyte checkpoints in 256-byte chunks did not arrive
within 15 s. `5e823b9` answered that by never drawing small chunks with large values. That was wrong: it made the test easier, and the
cause is the store's, which sends one chunk for each round trip. The draw is as it was again. Snapshots go in a window of
chunks since df03161.

Every count of seeds from `5e823b9` to `95aa859` is of the narrower workload. With the draw restored, 20,000 new seeds passed.

## A second reading of three corrections

Each had been made after a failure, by whoever wrote the check. All three were laxer than the promise.

| Correction | What it let through | Now |
|---|---|---|
| An inspection asks again for 300 ms | The one at lease + 2 s could be answered at 2.3 s, or from a leader's queue at any later time, and still count. If it got no answer, the locks were not judged. A failed leader had 1.3 s, not the documented 0.7 s. | A lock must be seen gone in an answer that came by the deadline, so inspections begin a second before it. Another follows each failure, and must be answered by 0.7 s plus 50 ms for the answer. |
| A verdict is dated from its entry | Any entry counted, even a deposed leader's expiry that never committed. It ended the holder's tenure, so a second holder after it was not seen. | From when the verdict that won was on two disks. Refusals and acknowledgements are judged by the same time. |
| A relayed lock is timed from when a cut healed | Any holding cut on any link of the relaying node excused it. And the last request of the whole run restarted the time for all of the transaction's rows on that shard, held ones too. | The simulator sees relayed requests arrive, so no cut excuses anything. Time is kept by row, and a held row gets more only from a request after the verdict. |

The stricter P4 deadline and the stricter dating found nothing in the store. The 0.7 s found most of what follows.
`docs/promises.md` had not said that a late request takes a new lock, and now does.

The new check had a false alarm of its own (81217849, 81250708, 81257660): it took another coordinator's inspection, just before a deadline, for
the last of a planned series. It now looks for the planned one.

## Leader gaps

The two undiagnosed seeds, the two open ones, 6 of the first 40,000 under the stricter check, and a few later. A group does not serve during
a handover, and every way for one to fail cost 300 ms and then an election.

| Seeds | Cause | Fix |
|---|---|---|
| 60095223 | The leader handed over to the preferred replica in the tick after it had proposed to remove it. | Such a replica is no successor. |
| 50009025, 81036243 | The successor stood and could not win: with four voters it needs three, or its idle disk had stopped. The old leader had stepped down, and waited a whole timeout. | It stands again after 100 ms. That is only a pre-vote, so it harms no successor that has won. |
| 81007704, 81012144, 81022231 | The successor never got the whole log. It was a few megabyte entries behind, or its disk stopped just then. | A handover is given up after 150 ms. |
| 50069844 | The log had nothing to write for a second, so its stall did not show. The other follower was cut off, so the first entry then waited for it. | A leader that misses a follower writes its record when the log has been idle for 100 ms. |
| 81035611 | A replica that had been removed counted two pre-votes before it read, in those same messages, that it was out. Both voters then waited for it. | It goes by gossiped members at once. |
| 81577249 | Only a replica that was being removed had the newest log, and it waited 300 ms to stand: the fix for 40010447, overdone. | It waits 120 ms, which is still last. |
| 81706797 | A replica rejoined in a later term during a handover, and the leader took it for its successor. | A leader that has invited nobody stands at once. |
| 60004415, 81015899 | A follower had been behind the leader's log for 1.5 s, and called itself healthy. The log was trimmed past each snapshot as it was sent, over and over. When the leader died, the snapshot that its successor needed queued behind a learner's. | The log is kept, and an urgent snapshot goes first (df03161). Such a replica reports itself as recovering. |
| 81124776, 81142089, 81160487, 81173185 | The kept log was let go once the follower was within 256 entries, which can be many megabytes. It needed the next snapshot at once. | It is kept until the follower has all that is committed. |

I considered proving a successor before the handover, with an entry that it must acknowledge. That needs a second phase, and
cannot tell whether it would win. Going back to serving in the same term would save an election, but the machine has been told
that it follows. Two shorter timers cover every case, and leave a gap of at most about 250 ms. Trying the log always, and not
only while a follower is missing, would make an idle cluster sync ten times a second for nothing: with both followers a
stalled log delays no commit.

Fixed timers were wrong for slow hardware, which no seed drew. I added a shape with round trips of up to 100 ms and syncs of up
to 200 ms. There the old leader took the lead back from a successor that was only slow, again and again, and moves never ended.

| Timers | Slow seeds that did not recover |
|---|---|
| 300 ms, as before | 0 of 4,000 |
| 150 and 100 ms | 5 of the same 4,000 |
| Those, or four times the quickest of the last three commits if that is longer | 0 of 12,000, the same 4,000 among them |

That was not the end. One in the next 50,000 (81456070) had a leader that had timed fewer than three commits, and counted the others
as instant. Then 3 of 40,000 failed where the old timers failed none: the leader also timed entries that were already under way.
Since f4a8f27 it times only new ones, and uses the old timers whenever commits take over 25 ms. The same 40,000 pass.

## Calls behind a cut link

A follower with no link to its leader passed on heartbeats but not calls. No promise was broken as they were written, but
the coordinator could then neither commit nor roll back, and kept its rows for as long as the cut lasted. Seed 50043495 had been
put down as a false alarm, and was this. So the store changed, and the P5 check did not. The check of service had excused
this corner, and no longer does.

The first version learned the way from answers to pre-votes. Those go only to the voters that a replica knows, and one that
is cut off from its leader misses moves (81101459, 81118664). It now asks every replica in the map.

Three more failures of service were the coordinator's. They have tests in `router/tests.rs`, since my stories for two of them
passed without the fix.

| Seed | Cause |
|---|---|
| 81534061 | Looking for a node that gives timestamps, it skipped untried ones and went back to a removed one. |
| 81542222 | Its blind requests for the map, to nodes that were cut off, used up the turns for asking the node that had a newer one. |
| 81690490 | It relayed through a node that had lost its replica, and asked that for a reading of the lease clock for ever. |

The story of a commit that gives up had used this corner to stop a rollback. It now holds the rollback itself.

## More bugs in the simulator

- **It destroyed a second disk** (81112518). While every node that had a map was down, it went by the founding map, and took
  an added node with a bad disk for one outside the cluster. The store rightly waited for an operator.
- **It believed a node too soon** (81142893). A node that is back cannot know before its first beat that it needs a snapshot.
  Its health is now read from 100 ms after the fault. Its trouble ends no later than before if it is healthy, and lasts until it has caught up if it is not.
- **It timed a recovery before the last fault had struck** (echoing seed 81875805). A node was handing over when the faults stopped,
  and was then ended for longer than the 15 s. The last phase now waits for that too.

## Stories for fixes

A seed replays its failure only on the code that had it. So the nodes' fixes above have stories, and so have 40039062, 40010447, 40024249
and 50028827. A planted bug undoes each, but for the timers of slow clusters, which have only seeds. That mattered: five of my first twelve stories passed without their fix.
Three let 50 ms go by at the wrong moment, one measured the gap from the leader's resignation and not from when it stopped
serving, and one's snapshot was over before the restart.

## Shapes

The lost update had got past more than 700,000 seeds. I planted it again, and changed the runs until they found it.

| Run | Seeds that found it |
|---|---|
| Leaders change all the time, and half of all messages are copied up to 3 s late | 0 of 20,000 |
| Copies of calls are also relayed to the new leader, and are late more often | 0 of 10,000 |
| Transactions also lock, read other rows, wait, and lock again | 4 of 5,000 |

I had blamed the faults, and the load mattered as much: only an erratic transaction ever read between two locks, although that
is what an application would do. The last row is now `--shape echoing`. The usual shape is as it was, so that its seeds keep their draws.

## Batches under the stricter checks

| Commit | Shape | New seeds | Failed |
|---|---|---|---|
| Before a25224d | small | 40,000 | 7: the zombie, and leader gaps |
| a25224d | small | 100,000 | 8: second snapshots, missed moves, and the simulator's two |
| f8bb0ff | small | 70,000 | 3: the new check's false alarm |
| f8bb0ff | stormy | 100,000 | 0 |
| 26c21d0 | small | 100,000 | 3: two of service, and a leader gap |
| 7269573 | small | 100,000 | 3: the lost update, the late call-off, and one of service |
| 7269573 | customer | 8 | 0 |
| 44d49b9 | small | 100,000 | 1: a leader gap |
| 44d49b9 | echoing | 100,000 | 1: the simulator's |
| 7436524 | small | 100,000 | 0 |
| f20b4dd | stormy | 50,000 | 0 |
| f4a8f27 | slow | 40,000, not new | 0 |
| 27c5cb2 | small | 100,000 | 2, both in the router |
| 27c5cb2 | echoing | 30,000 | 0 |
| 54a2ee7 | small | 20,000 | 0 |
| 54a2ee7 | stormy, slow | 2,000 each | 0 |
| 8383166 | small | 100,000, from 86100000 | 0 |
| 8383166 | stormy, echoing, slow | 10,000 each, from 86200000, 86300000 and 86400000 | 0 |
| 8383166 | customer | 4, from 86500000 | 0 |

Neither of the two on 27c5cb2 is a wrong answer or a lost lock. In each a call waited 2.1 s, and the check allows 2 s.

| Seed on 27c5cb2 | Cause | Fix |
|---|---|---|
| 82443761 | The coordinator could not hear the leader, and relayed through a follower that could send to no other node. That answered its probes, so it stayed with it until the cut healed, although the other follower would have done. | Change the relay when nothing has been answered through it since a call that is now late. |
| 82473861 | A deaf node got a request for a timestamp twice, 1.7 s in all. The route that had named it pointed elsewhere by then, so another node was passed over in its place. | Pass over the node that the call went to. |

With the fixes (54a2ee7) each seed's trace is the same up to the router's choice. The first call then goes through the other follower and
commits in 0.06 s, and the second gets its timestamp in 0.6 s. Each has a unit test that fails without its fix. A doubted relay stays in use
until another replica names the leader, since it may be the only one. An overdue call is not enough for doubt: a waiter repeats itself every
second, and would be driven from a good relay.

So the clean batch on 7436524 was luck as much as progress, and the one on 8383166 may be too. Two wrong answers turned up
after batches of that size had been clean of them, so more may remain.

All 41 planted bugs are caught by a story (43e3ec2). On 7436524 the first 3,000 seeds caught the 23 older ones, and one of the 18 newer.
The story of a deposed leader had stopped catching its bug, because a stray commit could hold the stale read back. It is now cut off.

On 8383166 a story again catches each of the 41. That run tried only one seed for each. The script had a bug of its own: with `CARGO_TARGET_DIR`
set, it left its last planted build in that folder, where Cargo took it for up to date. A sound story then failed. It now builds in its scratch copy.

## A second reading of three changed tests

The stories of the deposed leader and of the commit that gives up expect the same output as before, and each fails with its bug put back.
The test of admission had become looser: the wait is now averaged, and three exact counts had turned into a bound or gone unchecked.
They are exact again, for the new behaviour. After a backlog, short waits are refused for 60 more rounds of 1 ms, where before they were not at all.

## With gateways

A quarter of the coordinators now run their transactions on behalf of an application, which can fall silent (7dacd72). Unlike the real
gateway they keep no deadline of their own, so only the shard can hold P4 and P6. That changed every seed's run.

| Seed | Cause | Fix |
|---|---|---|
| 87013545 | A waiter's lease ran out while its application was silent. A first lock call starts over then, and it took a whole new lease. The real gateway's deadline hid that. | No lease is opened without a recent sign of life. |
| 87010459 | A request for a timestamp went to a removed node and then to a mute one, and waited twice as long for the second: 2.06 s in all. | The wait doubles only from the third node. |
| 680 | [A move waited](handing-back.md) for a handover's back-off. | It no longer does. |
| 87347159, `slow` | A successor asked for votes again while the first were being synced, and lost. A move ended 0.9 s too late. | An invited candidate waits 0.4 s. In 1,500 slow seeds, calls that failed as unavailable went from 1,594 to 1,445. |
| 87704452 | A coordinator forgets a shard's refusals within 1 s of its own clock, which was slow. It refused 1.05 s after the overload, and the check allows 1 s. | It forgets within 0.6 s. |

| Commit | Small | Stormy, echoing, slow: each | Customer | From | Failed |
|---|---|---|---|---|---|
| 582f7e9 | 40,000 | 8,000 | 6 | 87100000 | 0 |
| b853a2a | 15,000 | 15,000 | | 87200000 | 0 |
| f074357 | 30,000 | 8,000 | | 87300000 | 87347159 |
| The same, with its fix | 20,000 | 7,000 | | 87500000 | 0 |
| b57b759 | 25,000 | 8,000 | 6 | 87600000 | 0 |
| be323ce | 30,000 | 8,000 | | 87700000 | 87704452 |

Two stories needed a handover to a replica that had lagged for half a second, which no longer begins. One then stopped catching its planted
bug. In both the lag now starts just before the handover, with the same limits.

## A zombie that was the simulator's

Of 36,000 seeds on 655c3f7, 97007743 reported a commit after 10 s of silence on a 2 s lease. All three replicas had been paused, and two of them restarted, so the third
had the only lease clock. It woke with a reading of 10 s before. That node had been *suspended* for the last 41 ms of its pause, and the simulator then took the whole pause
off its clock, while its timeline recorded a clock that had run. So the fault that was made was not the one that was judged: P6 needs a clock that runs.

A clock now stands still exactly while a suspension is in force. The check and the seed are unchanged. The same transaction is judged, and expires.

A second reading agreed, after replaying both: the woken clock differs by exactly the 10.123 s of plain pause, no check is laxer, and long stops are still drawn
(of 633 suspensions of nodes in 1,500 seeds, 96 lasted over 2 s and 8 over 10 s).

## A follower without a lease clock

Seed 98219007 on 17c0f11 had a call that waited 4.5 s, until a cut healed. All three replicas had restarted, and the new leader could not hear one follower.
That heard the beats, but they echoed none of its challenges, so it took no [first reading](lease-clock.md#the-first-reading) from them. It had a leader, so it
did not ask the other follower either. A coordinator that reached only it asked it for a reading for as long as the cut lasted.

A follower that is told that it is not heard now asks the others who leads, and the answer brings a recent reading. My first story restarted only the follower, and passed
without the fix: until its first beat it has no leader, and asks anyway. The story now restarts the whole shard, and a planted bug undoes the fix.

## A watch with no way to the primary

Stormy seed 98961229 on 6587fc5 broke P4. A shard's leader kept its majority, but was cut from both other replicas of the primary's shard. Its watches went only to those,
so a committed transaction's lock stayed until the cut healed. The requests for timestamps had had the same hole (40024249), and only they had been given a detour.

Repeated watches and their answers now also go through the sender's own followers: five copies at most, where there were three. A story for each direction fails without that.
The answer's direction was found by reading, and no seed has shown it.

## Batches up to 147d8e0

| Commit | Small | Stormy, echoing, slow: each | Customer | From | Failed |
|---|---|---|---|---|---|
| c217dc8 | 30,000 | 8,000 | | 98000000 | 0 |
| 2493d06 | 40,000 | 10,000 | 6 | 98100000 | 0 |
| 17c0f11 | 40,000 | 10,000 | 6 | 98200000 | 98219007, [fixed](#a-follower-without-a-lease-clock) |
| 5ee3779 | 68,000 | 17,000 | 18 | 98400000 | 0 |
| cc82297 | 20,000 | 5,000 | 6 | 98800000 | 0 |
| 6587fc5 | 20,000 | 5,000 | 6 | 98900000 | Stormy 98961229, [fixed](#a-watch-with-no-way-to-the-primary) |
| 3a0ca04 | 30,000 | 8,000 | 6 | 99000000 | 99004523, fixed |
| 147d8e0 | 50,000 | 12,000 | 6 | 99100000 | 0 |

None was a wrong answer. On 147d8e0 a story catches 43 of the 44 planted bugs, and seed 30 catches `cap_ignored`. That run tried 100 seeds for each.

**Seed 99004523 failed on 147d8e0 and 46b102b.** A follower's stores stalled, which it could not notice while the shard was idle. 0.39 s later the leader's connections to its peers
were reset. That follower stood at once, won, and took 0.3 s to see that it could apply nothing. It led from 2.34 s to 2.66 s without serving, and an inspection missed its limit.
No lock was late. The timeline has the stall but not the reset, so the check allows 0.7 s from the stall. If a reset counted as a failure, this would be two of them and not judged.
The check is unchanged. A leader that has yet to serve now gets the patience that a candidate gets, 150 ms, and a store's delay counts against a candidate as the log's does.
Probing idle stores, as idle logs are probed, was the other way. The real store shows a write at once unless it has a backlog, so a probe would have tested nothing there.
The story `p4_a_new_leader_whose_store_has_stalled_gives_way_soon` keeps the case.

## After the node, the lock table and the commit were rebuilt

| Commit | Small | Stormy | Echoing | Slow | Sick | Counting | Customer | From | Failed |
|---|---|---|---|---|---|---|---|---|---|
| 633ff0a | 6,000 | 3,000 | 3,000 | 3,000 | 3,000 | 3,000 | 3 | 71000000 | 0 |
| 2ef6ad3 | 10,000 | 5,000 | 5,000 | 3,000 | 6,000 | 6,000 | | 71200000 | Sick 71203188, 71203516 |
| a4b8d0d | 10,000 | | 5,000 | | 8,000 | 6,000 | | 71300000 | Sick 71302474 |
| 35defce | 8,000 | 6,000 | | 3,000 | 8,000 | 5,000 | | 71400000 | 0 |
| 3270831 | | | | | | | 1 | 71500000 | 0 |
| 7cc93ff | 7,000 | 8,000 | 3,000 | 1,000 | 6,000 | 2,000 | 2 | 71600000, 71700000, 71800000 | 0 |

That is 142,000 seeds and 6 of the `customer` shape, with no wrong answer.

| Seed | Showed as | Cause | Fix |
|---|---|---|---|
| 71203516 | A resumer was told that its snapshot is too old | A record seldom has its transaction's start timestamp, so only the coordinator pins that. It stopped at the detach, and the primary reports every 2.5 s. Another shard collected the snapshot in between. | The coordinator keeps the pin for 6 s (2097fae). Reporting at the detach would still have raced with the next pin. |
| 71302474 | No leader for 0.36 s, 2.5 s after the last fault | The leader reached both followers only through the replica that was moving out. The map then dropped that helper. | A move ends only while the leader reaches a majority directly (35defce). So a move now waits out such a cut. |
| 71203188 | No leader 0.77 s after a link began to lose large packets | The check's date. That loss was on another reactor's connection. The shard was idle, lost its first packet 0.22 s later, and had a new leader 0.55 s after that. | The failure is dated for each reactor, after a second reading (3270831). The limit is still 0.7 s. More moments count as failures, so 600 sick seeds judge 1% fewer inspections. |

The first two are kept as stories and planted bugs. The third was not replayed under the new date.

**`leasehold chaos`** made 54 runs of 60 s with new seeds, three at a time on release builds and a busy machine: 36 on 35defce, 14 on f4d6468 and 4 on 068f1fb.
They had 1,247,419 transactions, 2,723 faults and no violation. The latest handoff came 0.48 s after its lease.

**Planted bugs.** Of 113 on 633ff0a, stories caught 105 and seeds 6, each within the first 60. Two got past the stories and 300 seeds of two shapes, and stories now catch both.

| Got past | Why |
|---|---|
| `values_miss_the_checkpoint` | Its story's restart replayed the commit from the log. It now forces a checkpoint after the commit. |
| `relapse_is_forgotten` | With two followers the choice of transferee hides it. A second story has only one. |

The three that were added since are caught too, and so are nine of relays, watches and probes that were run again on 7cc93ff.

**A second reading of the tests that changed.** No limit in the simulator's checks or the history checker had moved. These had become laxer:

| Test | What it let through | Now |
|---|---|---|
| P4 in the simulator | It skipped every transaction that ever asked to detach, unless that succeeded | A silence before the request is judged as any other. One during it gets the longer of the lease and `ttl`, which about one seed in 1,000 tests. |
| A write after a cancelled commit | Any error with the right retry flag | The kind is checked again |
| Admission, and the client's throttle | Both now wait for a backlog to grow, on purpose. Their tests were given more time, and none bounded it for a growing one. | A node refuses within 0.41 s of waits passing 30 ms, and a client before its oldest call is 1.3 s old |
| `round_trips` | It waited 4 s for relayed copies to stop | It does not, since relaying ends when a link works |

## Before 0.3.0

Each of these has a story that failed before its fix, a planted bug, and its seed among the fixed ones.

| Seed | Showed as | Cause | Fix |
|---|---|---|---|
| 90002514, small, on 07df348 | A hold of 1 s kept a row for 3.2 s | A heartbeat named it at its other shard 40 ms after the prepare. Answers were capped by the `ttl`, and names were not, so the question was put off for a lease | [One rule](asking-a-primary.md#one-rule-for-every-word-that-a-guest-lives) for both |
| 90002375, small, on 07df348 | A lock with a wait of 0.5 s failed as unavailable after 10 s | Its `Queued` was lost between a follower and the leader. Every check said, truly, that the leader had the call. So it never timed out, and kept its row on another shard from those who wanted it. One-way cuts were the first guess, and had no part in it | The answer to a check lists the calls that stand in line. One that has not heard so is sent again, and keeps its place |
| 91016882, echoing, on ce44203 | No leader for 4 s with one replica down | A move was called off when the old replica was out and the newcomer dead. The group dropped the newcomer first, which left two voters, and one of those crashed. The newcomer came back, but no longer counted | The old replica becomes a voter first. If it is silent too, the move still ends, so that another can begin |
| 91004806 on deab635 and 91020055 on ce44203, sick | No leader for 0.3 to 0.5 s, seconds after a link began to lose large packets | The leader reached its followers through the replica that was moving out. Its own link worked for a moment, as such links do, so the move ended and took the helper away | The link must have worked for 1 s |

For the lost `Queued`, the leader could have repeated that reply at each check. That is a reply for every waiter twice a second, where the list adds a few bytes to one. Letting the coordinator time out without
having heard would not have given its other rows back, and would have called a slow shard a lock timeout.

**Three tests were made strict again.**

| Test | What it let through | Now |
|---|---|---|
| No cycle of waits lasts | Since 885cbeb, any cycle whose coordinators had a cut link | The exemption is gone. No seed has needed it since a lost `Queued` is repeated. The seed that led to it was not recorded, so that may or may not have been the cause |
| An upgrade that stops at any sync or write | Since b5822a9, every failure of the WAL's recycler | A second test fails each of the recycler's calls in turn. Before b5822a9 chance decided which of them were hit |
| `paid_holds_and_history` | It was ignored, for taking a minute | It replaces each disk twice, around one pause of 10 s where it had three. Those pauses had hidden that it did not wait for a rebuilt node, only for `status` not to say "recovering" |

### The last seeds

| Code | New seeds | Failed |
|---|---|---|
| Each landing from deab635 to 0b25360, all shapes | 142,800 | 12: three in the table above, eight of the check of stray locks, and one slow failover from a congested leader |
| **6eb14f4** | **100,000**: 40,000 small, 15,000 each stormy and sick, 10,000 each echoing, counting and slow | **6**, all for a failover that took over 0.7 s. None had a wrong answer, a lost commit or a lock held past its lease plus 2 s |
| 5fdfa4f, after the fixes of 95d1109 | 15,000 | 1, for a stray lock |

| Seed | Cause | Now |
|---|---|---|
| 93008413, 93027513, 93027670, 93038958 and 93098346, sick | A [congested leader](congested-links.md) resigned 0.74 to 0.82 s after its link was throttled | **Open.** 95d1109 makes these rarer, but leaves at least the second, third and fourth |
| 93056725, counting | A leader's resignation passed its last entry, which made a follower loyal again for 0.3 s | Fixed in 95d1109. A story shows 354 ms without a leader before the fix, and under 200 after |
| 95021460, echoing | A first lock was cancelled, at a snapshot below the safe point. Its rollback passed it, was told "too old" and left no verdict, so the lock was granted and kept for its lease | [The primary remembers such a rollback](bugs/too-old-rollback.md) |

**The check of stray locks was narrowed in three ways.** It wants a key that a call has given up to be free within 0.5 s unless a message may have been lost, which is no promise.

| Seeds | What had happened | The check now |
|---|---|---|
| 91059069, 91061401, 91079962, 91119434, 91124603 | The hold's resumer took the same key and detached again | Skips that key |
| 91076922, 91110321 | The verdict, which nothing acknowledges, met a change of leader that no fault had caused | Allows 1.5 s from the new term's first entry |
| 91131501 | The verdict went into a connection that a loss of power had ended seconds before | Takes that for a lost message |

**Planted bugs.** Of 166, 43 were run on 73a9ad3 and 123 on 6eb14f4, those with 300 seeds of two shapes in place of 3,000. Stories caught 152 and seeds 11. The other three, and two that got past an earlier run on 2160b6a, are now caught:

| Got past | Why | Caught by |
|---|---|---|
| `record_moves_a_pinned_snapshot` | 300 seeds are too few | Counting seed 689 |
| `vote_without_a_timestamp` | A commit now waits 2 s for the oracle, which outlasted its story's outage | That story, with a longer outage |
| `commit_under_a_vote` | A commit is now above every timestamp that its coordinator has heard of, so a floor matters only while the oracle is away | A new story |
| `removal_is_not_durable` | The shard now recovers without the replica that was dropped too soon | Its story, which now shows that the replica is still there |
| `call_off_leaves_two_voters` | The old replica now comes back, unless it is dead | A new story in which it is |

Two more no longer compiled, which `run --check` cannot see. They were mended, and are among the 166.
