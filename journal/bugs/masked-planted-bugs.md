# Planted bugs were no longer caught

**Found by** the last run of all planted bugs. Later fixes had hidden each from its story, and no fault of the product was behind it.

| Planted bug | Hidden by | Now |
|---|---|---|
| `silent_shard_loses_its_verdicts`, `unreported_shard_loses_its_verdicts` | [The window stays behind](pins-in-a-long-cut.md) while a shard is away | Two more stories wait until it has passed the verdict |
| `absent_shard_loses_its_holds_snapshots` | The same | It is planted in both places that prevent it |
| `oracle_only_through_meta` | [Clients carry timestamps](shard-cut-from-meta.md) | One more story cuts the client off too |

## Ten more

Independent testers, which are models, found that four more got through in 0.4.0. A run of the whole list then found six others.

| Planted bug | Why its story passed | The new test |
|---|---|---|
| `log_dropped_after_a_snapshot` | The bug needs an acknowledged entry, and all were held back | Lets one append through |
| `removed_replica_stands` | The leader tells a replica of its removal | Mutes that link |
| `transferee_is_being_removed` | No transfer was due | Stops the leader during the removal |
| `any_term_is_the_transferees` | A replica that rejoins raises no term | Has one stand unheard, and waits for the transfer and not for a time |
| `ignored_follower_is_no_voter` | The bond [ends at its holder](../cancelling-at-the-holder.md) first | Holds the cancellation back |
| `record_moves_a_pinned_snapshot` | The changed row conflicts either way. Only seed 754 caught it | First locks an unchanged row |
| `silent_courier_is_kept` | [A waiter now replaces it](slow-courier.md) | Has only a reader to take over |
| `receipt_outlives_an_accepted_risk`, `start_by_receipt_is_not_logged` | Format 7 also logs the boot | Runs before `finalize` |
| `full_disk_refuses_an_open_checkout` | The shard hears of the timestamp in time | Cuts it off |

The story of `heartbeats_follow_a_move_late` has since stopped catching it, at 25 timings that were tried. The likely cause is that heartbeats now [stay on the replica that answered](heartbeats-go-back-to-a-cut-leader.md), which hides half of the bug.
`an_unanswered_heartbeat_goes_at_once_to_a_replica_that_a_new_map_lists` catches the other half.

**Why it kept happening.** Each bug took a build of its own and all the stories, which alone take 90 s of processor time. So the whole list took hours, and was seldom run.

**Now** one build has every bug, each in a second body of its function, and a variable turns one on. `caught.txt` remembers the test that caught each, and the others are tried only when that one passes.
A test counts only if it passes with the bug off.

## Seeds that had been set aside

| Seed | What became of it |
|---|---|
| `listing` 25 without packed rows, on 117d19a9 | Replayed there. A replica was back for 1.3 s while the meta group was down, and was still ignored when another stopped. Cancelling at the holder has fixed that case, and `bond_ends_only_at_the_meta_group` undoes the fix |
| `sick` 91002330 and 93002153 | They run again, in `sick_nodes_break_no_promise` |

## As format 9 began

All 529 ran at 894c1067. 516 were caught by the test that had caught them before, and three by another. Four more are caught again now:

| Planted bug | Why its story passed | Now |
|---|---|---|
| `silence_is_stale`, `silence_predates_the_start` | The bond was made too early, but its leader stayed in office for longer than the story watched | They watch for 4 s, not 1 |
| `starved_node_gets_its_group_back` | The ranking by share has a check of its own | A story in which the zone would bring the group back |
| `sealed_reads_lost` | Its story's commit is refused either way | `p3_a_row_stays_guarded_through_a_second_detach` catches it |

**Six are open.** Their own tests pass with the bug, and I did not search the other tests or the seeds.

| Planted bug | Probably hidden by |
|---|---|
| `given_up_leader_is_not_told`, `fence_is_noted_once`, `given_up_oracle_is_advanced`, `operators_clock_dates_a_repair` | Their tests also ran in format 7, whose map lists no recovery. From format 8 on [that list](../listed-recoveries.md) stops the same disks. So this code needs either a scene that the list misses, or to be deleted |
| `finalize_waits_for_no_peer` | It guards against copies from before format 8, which its test no longer makes |
| `cut_zone_counts_as_congested` | In 32 variants of its story, no cut passed for congestion. That may be since [the distance counts once](seeds-that-fail.md#fixed) |
