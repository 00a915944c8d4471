# A power cut while a peer is dead needed an operator

**The problem.** [Receipts](receipts.md) were given only as a machine shut down. With one machine or zone dead, a power cut on another, or a reboot after a plain SIGTERM,
stopped every shard that the two shared until somebody ran `accept-risk`.

## Options

A receipt that is given while running is a promise to do nothing more with the third voter. The code calls that a *bond*. The question is how it ends when the third returns.
An exhaustive model of one group compared the ways.

| How a bond ends | Verdict |
|---|---|
| The giver just decides | Loses a commit: it commits with the third, boots on an old copy, and uses the receipt |
| The holder releases it | Safe. But if the holder dies, the giver and the third are a majority that never serves |
| Only a higher node gives to a lower | The same for one pair |
| After a time | Safety would rest on clocks, and the giver and the third would wait for longer than a reboot takes |
| The meta group logs each cancellation and each use | Chosen |

## What it costs

- A returning replica counts only once the bond has ended. Three of 13,200 seeds failed as "had a majority but no leader", because the meta group was down then.
  So a bond now [ends at its holder too](cancelling-at-the-holder.md).
- A checkout has no further message, entry or allocation. Each Raft message notes the time in a map of two or three entries.
- While a voter is silent, each heartbeat and its answer carry a receipt. The meta group keeps a few dozen bytes for each replica that has ever had a bond.

## What each rule is for

The stories are in `power_cuts/`.

| Rule | Otherwise | Test |
|---|---|---|
| The giver ignores the third voter | It commits with the third, and goes back | `p1_a_giver_ignores_the_third_until_it_has_cancelled` |
| It first syncs that in its record | The same after a restart | `p1_a_giver_ignores_the_third_after_a_restart_too` |
| A receipt names the holder's start | The holder commits on the other two, is killed before its own sync, and vouches without that commit | `p1_a_receipt_is_for_one_start_of_its_holder` |
| It serves one start of the giver | The giver rejoins, commits with the third, and goes back | `p1_a_receipt_is_used_once` |
| It counts as the third's report | A commit that a lagging holder lacks is lost | `p1_a_receipt_counts_as_the_third_report` |
| A cancelled one is refused | As the first | `p1_a_cancelled_receipt_is_refused` |
| The answer to a cancellation has the starts that used a receipt | A folder that was left elects the third | `p1_the_meta_group_fences_a_folder_that_was_left` |
| So has the answer to a use | The holder goes back, and trusts that folder again | `a_receipt_at_a_folder_that_was_left_is_of_no_use` |

The model also needs a giver to be proven, and to have one holder at a time. The code checks both, but no story can show it: receipts pass only between a leader and its follower, and a giver
does not hear a second peer.

The model raises an old disk's floor to the receipt. Here a receipt is used only if one of the two logs already reaches it. That waits in the same cases, and leaves `accept-risk` a wait that it can end.

## What the model leaves out

| Case | Rule | Test |
|---|---|---|
| The third voter is replaced, and the giver commits with the newcomer | A receipt ends with any change of voters, even a proposed one | `p1_a_change_of_members_voids_a_receipt` |
| A repair of the meta group loses a cancellation | Each receipt has the epoch of its giver's map. A repair leaps that, and voids all below | `p1_a_repair_of_the_meta_group_voids_all_receipts` |
| That repair waits for every shard's leader | It takes cancellations meanwhile | `a_repair_of_the_meta_group_takes_cancellations` |
| `accept-risk` lets the giver rejoin unheard by the holder | It then cancels all its earlier bonds. It does not wait for the answer, since the meta group may be repaired later | `p1_an_accepted_risk_cancels_earlier_receipts` |

## A wrong guess

At first each leader timed its own second of silence. When a node dies the planner evens out the leaders, so a transfer often came just before that second was up, and began it anew.
A `rebooting` seed cut the power 2.1 s after the death and found no receipt. Now every replica notes when it last heard each peer, and a new leader adds only the 0.3 s that a follower gets to answer.

## Measured

Twelve shards, 48 callers, and machines with their own networks and disks, in a debug build on a busy host. One run each. The second machine was stopped with SIGTERM, and booted 3 s later.

| Dead meanwhile | The last caller was served again | Healthy after the return of the dead |
|---|---|---|
| One machine of 6 | 1.2 s after the start | 0.8 s |
| One zone of 6 machines | 1.1 s | 1.0 s |
| One zone of 9 | 0.7 s | 1.1 s |
| One machine of 3 | After `accept-risk` | 1.4 s |

Of 6,000 `rebooting` seeds and 7,200 of six other shapes, 12 failed, none by a receipt that lost a commit. The last 4,000 `rebooting` seeds judged 404 plain power cuts, and each shard served within 2 s of the boot.

| Seeds | Failure |
|---|---|
| 3 | The cost above |
| 1 | The wrong guess above |
| 5 | A split's child waits for an operator. In one a node had missed the whole split. In the others `--intact` seems to be ignored while the child is only planned |
| 2 | A row ends up damaged on every replica, after a snapshot with that hole went to a replica that had reported none. Not traced further |
| 2 | A late election and a slow call, before any receipt had been given |

## What still waits

- The two machines both have a replica of the meta group, as always on three nodes. With no witness, the survivors see the same as if one had been cut off while the other committed with the third, and then went back.
- The power fails within about a second of the death, or while the voters are changing.
- The holder restarts while the machine is down, or the machine boots again before it has caught up.

[Why these stay](bugs/power-cut-in-a-move.md#what-still-waits).
