# Open: two late replacements of a congested leader

Each was seen once in 10,000 `sick` seeds. Neither gave a wrong answer. The first is fixed. Both have a test in `crates/sim/tests/congestion.rs`.

**Both followers were congested earlier.** The leader complained for 1.5 s, until its fault ended, and neither follower tried
its link. Each had lost office twice for congestion in the 15 s before. `Penalty::reluctance` keeps such a node from standing,
since a load that fills any link would otherwise pass the group round for ever. It does not tell that from links that fail in
turn. A trial of 4 MiB now overrules it, if the leader's load is at most a sixteenth of that. So it still holds on links under 0.7 Gbit/s,
and for a leader that sends over 5 MB or 3,500 messages a second.

**A child's follower is born late.** The link filled 3 ms after a split, so one follower was born 0.3 s late. A leader names no
successor until both followers have said that they would vote (`could_win`), and its complaint then crosses the same link. The
election ended 0.75 s after the fault, where 0.7 s is promised. The child could start with the parent's last acknowledgements.

**The queue fills at a stroke, drains and fills again.** One of 5,000 later `sick` seeds showed this third kind. No complaint arrived from the first
burst, probably since the leader took it for a cut. It was replaced 0.8 s after that burst began.
Of twelve stories with two bursts one is late, at 0.96 s: a burst of 0.2 s, and a lull of 0.1 s. `a_leader_is_replaced_on_time_although_its_link_fills_twice_in_a_row` is expected to fail. No fix was tried.

**Complaints come late or with a gap.** Four of about 14,000 further seeds missed the 0.7 s by up to 0.18 s. In two, no complaint arrived for 80 and 150 ms just as the follower's trial passed.
In the others, the first arrived only at the deadline or after it. These are [the third kind](../congested-links.md#failovers-that-missed-07-s) of late failover, and nothing was changed.

**A transfer on a link that loses large packets.** In one later `sick` seed a slow leader's link began to lose them. The leader stepped down 0.6 s later, as its transferee had not taken over, and the next served after 0.85 s in all.
I did not trace it further, and it has no test.

## Later fixes

I traced two more `sick` seeds, and swept a story over 90 rates, queues and moments.

| Cause | Fix | Effect |
|---|---|---|
| A child's leader waited to hear that both followers would vote | It presumes so, since they have just said that they could bear the child | With a follower born 0.4 s late, 0.54 s instead of 0.81 s |
| In seed 51003505 a new voter said that it would not vote, since it had yet to hear that it was one | Any replica that is known current says that it would | Not timed alone |
| The first complaint waited for the next heartbeat | It leaves at once | With the next row, the sweep's worst fell from 0.71 to 0.69 s |
| In seed 52001705 the follower's trial had passed, and it waited for a second complaint | While its own round trips with the leader stay late, it weighs the last one at each tick | |

**Tests.** `a_childs_congested_leader_is_replaced_on_time_although_a_follower_is_born_late` and `a_congested_leader_is_replaced_on_time_whenever_its_queue_begins`.

**Cost.** One complaint can now depose a leader, if the follower's round trips with it are still 150 ms late 25 ms afterwards, and its own link passes the trial.

**Not tried.** The reluctance of followers that were congested twice, and the transfer on a link that loses large packets. Neither has a test.

## A transfer to a node whose link has just filled

In `sick` seed 56000289 a leader offered its shard to a node whose link had filled 0.4 s before. The transfer timed out, and that node then won the election.

**Cause.** A leader went by the delay that a follower reports of itself. That is a median of 1.75 s, and then waits in the same queue.

**Fix.** A follower does not count as having kept up while two of the leader's own last round trips with it would not fit into a transfer. It can still succeed a leader that must go.

**Tests.** `a_node_whose_link_has_just_filled_is_not_given_its_shard_back`, and that seed in `an_election_is_on_time_after_a_transfer_to_a_newly_congested_node`.

**Cost.** A node that is over 75 ms away gets no shard just to even the load, or over 150 ms where commits are slow.

**Left.** A link that fills within one round trip of the transfer is not seen.
