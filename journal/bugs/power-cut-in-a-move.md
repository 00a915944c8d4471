# A power cut needs an operator as a dead peer's replacement begins

**Found** by reading, when [receipts were first given while running](../receipts-while-running.md).

**How it showed.** One replica is dead. A second loses power just as the group adds a learner to replace the first. Its receipt was void, so the shard waited for `accept-risk`.

**Cause.** A receipt was good for one entry of members. Only a change of voters lets its giver commit without the holder.

**Fix.** The holder shows a receipt for as long as no change since, committed or proposed, has touched the voters. Such a change can commit only with the holder, since the giver ignores the third voter. Changes that came with a snapshot void the receipt.
The holder names its latest members in the receipt, so the giver's check stays as it was, and no format is needed.

**Tests.** `a_power_cut_while_a_dead_peer_is_being_replaced_needs_no_operator`. `p1_a_change_of_members_voids_a_receipt` and `a_receipt_outlasts_changes_of_learners_but_no_change_of_voters_that_is_undone` show the limit. The exhaustive model has no changes of members.

## What still waits

These were reasoned through, and not built. Each has a test in `open_bugs.rs` that is expected to fail.

| The power fails | Why the shard waits | What a fix needs |
|---|---|---|
| Within a second of the death | The survivors see the same as if the holder had been cut off while the other two committed, and the disk had then gone back. | None is possible before the first receipt. An earlier receipt only narrows the gap, and makes every short pause cost a bond. |
| While there are four voters, for about two heartbeats | The newcomer can lead, and count both the giver and the ignored voter. | Removing a dead voter before its replacement votes. A death of either other voter in between would then stop the shard. |
| And the holder restarts | The receipt was in its memory. | The receipt, its use and its cancellation in the holder's record. The holder must also sync the end of its own bond before it counts the third, which adds a write to a failover. |
| Twice, before it has caught up | The start in between may have rejoined by both reports, and committed with the third. | Every such start must first cancel the receipt, so that an uncancelled one can serve a later start. |

A mistake in the last two would lose commits, so they should be checked in an exhaustive model first.
