# The starved one of two replicas led

**Found by** [a run on the whole fleet](../fleet-8.md#what-stands-in-the-way), with 0.5.0. While a zone was away, a shard had no lasting leader for 22 s. The simulator showed five causes. Which of them the fleet met is not known.

| Cause | Fix | Test |
|---|---|---|
| A leader resigned at each stall of its last follower, unless another node had just spoken | It waits whoever else it hears | `a_handoff_is_on_time_beside_a_stalling_last_follower_in_a_quiet_cluster` |
| After a longer stall it resigned, and granted the pre-votes that the follower had sent meanwhile | It stands again at once, and ignores those | `a_leader_that_has_given_up_on_a_starved_last_follower_is_elected_again` |
| A leader that resigned blamed its own link, and then looked starved for five minutes | Silence of a majority counts as an outage, at any distance | `a_follower_that_is_swamped_just_as_the_other_is_lost_does_not_keep_the_lead` |
| To a starved leader its follower looked late and never ready, so it never handed over | It compares lost processor time | `a_starved_leader_hands_over_to_its_last_follower_once` |
| The first pre-vote of a replica that returned ended the leader's patience | That one counts as away until it answers | `its_leader_waits_for_it_while_the_other_is_back_but_has_yet_to_answer` |

**Why the seeds missed it.** No drawn night has a node whose messages lag beside a lost zone, or a zone that is cut off and runs on. The `night` example now has both, as `cut-swamped`, but no seed draws them yet.

[The journal](../two-replicas-left.md) has the figures.
