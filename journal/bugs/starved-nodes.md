# On starved nodes no lease expired for minutes

**Found by** `scripts/starved`, on a core that it shared with a simulator. One handoff came 90 s late, and one audit had 40 violations with rows still locked.

**Traced** with `--hogs 70` on one core of a busy machine. Nodes stalled for up to 5.5 s, and leaders served for 0.1 to 1.5 s each. Three runs had handoffs 20, 66 and 129 s late.
One audit had 60 violations. It lists five locked rows for each of the 12 shards, and the 20 that it printed were all such rows. Their holders had given up, and their leases had run out.
One shard logged its first expiry for a minute once a leader had lasted 3.4 s, and no lock was left when the busy loops ended. A later audit that printed all its 60 violations had only such rows, and no wrong value or balance.

## The grace began again with each leader

**Cause.** A leader that finds a lease overdue by 2 s takes it for [an outage](grace-after-outage.md), and expires nothing for 1.5 s. No leader lasted that long, so the lease was overdue for the next one too.

**Fix.** Followers pass their notes to every replica, not only to the leader. So each replica counts the time in which its group has had a leader, in moments of 0.1 s, and a stall or a gap adds only one.
The long grace spares only the leases that still ran 1.5 s of such time ago. The first leader after an outage waits as long as before, and every leader still waits 0.2 s.

**Test.** `p4_leaders_that_keep_failing_after_an_outage_expire_a_lease`, in which a live holder's heartbeats lie with one follower throughout.

**Rejected.** Counting the grace from the first leader after the outage: a second outage would use it up. Having each follower say when it has sent all its notes: a dead one never would.

## No leader lasted

With that fix alone handoffs were still 85 and 139 s late. Many leaders were deposed before even the short grace was over.

**Cause.** A node that stands still for 0.3 s takes that for its peers' silence, or for a stalled disk or a congested link. Only candidates allowed for the node's usual hold-up.

**Fix.** All those timeouts are longer by six times that hold-up, less 0.3 s, and by 4.7 s at most. So nothing changes up to 50 ms.

The story then showed a second way to expire nothing: each stall of over 0.7 s earned a new grace, since such a leader used to be replaced. That grace now spares only the leases that the long one would.

**Test.** `p4_starved_nodes_keep_their_leader_and_hand_a_row_on`, which fails without either change.

**Measured.** Single runs of a minute on a busy machine, with the nodes on one core beside 70 busy loops, and the clients on other cores. One node was wiped every 13 s. No run lost a lease or had a violation.

| Build | Leaders | Handoffs | Latest, s after the lease |
|---|---|---|---|
| Before both fixes | 494 | 14 | 51 |
| Longer timeouts for peers | 259 | 36 | 8.4 |
| And for disks and transfers | 111 | 45 | 16.8, and then 5.6 |

**Cost.** Followers that are usually held up for 0.1 s take 0.3 s longer to replace a leader that is paused or cut off. One that is killed is replaced as soon as before.

**Left.** Handoffs on such nodes are still seconds late. Each message waits for a stall to end, a rollback and a grant take several, and a leader that has just stood still must first wait for notes.
With the clients on that core too, one run had handoffs of up to 55 s, which I did not trace, and one lost 22 leases. A client's round trips then take more than a fifth of its lease, which P5 does not cover.
`starved_nodes_hand_a_row_on_within_two_seconds_of_the_lease` is expected to fail.

**Tried, and not kept.** In that test the handoff comes 12 s after the lease. Each of the leader's stalls of 0.7 s earns a grace, which spares the leases of its last 15 moments in touch, and each moment is a whole stall.
Without that grace the test passes. But [it keeps live leases](grace-after-outage.md) whose heartbeats lie with a follower, so it stays.

No rule can be on time for every stall. A follower must wake to pass its notes on, the leader to read them, a follower to log the rollback, and the leader to hear that. Four stalls of over 0.5 s are more than 2 s.

**Tried again.** Counting a stall of under 1 s at its full length, and not as one moment, brought that handoff from 12.4 s after the lease to 3.4 s. Every `p5_` story still passed.
I did not keep it. It still misses P4, and it leaves a follower two or three rounds for its notes, where it has fifteen. One that has been out of touch needs about that many just to get its echo, and no seed starves nodes, so I could not show that P5 holds.
The safe form is for each follower to say up to when it has sent its notes, and for the grace to end early once all have. That needs a new message.

A tester, which is a model, ran four `chaos` runs on each two cores, and 11 of 32 had late handoffs. In the one that it traced, a node was dead, and stalls of about 0.4 s in a second left shards without a leader for 1.8 s each.
