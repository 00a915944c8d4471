# Notes go to one peer, one batch at a time

## The problem

A replica that cannot log a heartbeat [notes it](noted-heartbeats.md). Two things were wrong with how those notes travelled.

- **They multiplied when they were late.** Each replica sent each note to both others at once, and followers sent it on to the leader. So a late heartbeat crossed the links up to ten times, ahead of Raft's heartbeats and votes, and [kept a cluster down](bugs/heartbeats-keep-a-cluster-down.md).
- **A leader guessed by timers whether more were coming.** Each stall of its last follower earned a new grace, so [a dead holder's lock stayed](bugs/stalling-last-follower.md).

They are one problem. A replica can hold notes back only if its leader knows that, and a leader that knows needs no guess.

## The design

From format 9:

1. **One peer.** A follower's notes go to its leader. A replica without a leader, and a leader whose commits are late, give theirs to one peer, so that two replicas have them. That leader leaves out what a follower has sent it.
2. **One batch.** The next leaves when the last is confirmed. It takes a twelfth of the notes, or 32 KiB of memory if that is more. A note that waits is replaced by its coordinator's later ones.
3. **Another lane.** A batch of more than a packet takes the lane of snapshots. If a question on Raft's lane passes it by 0.3 s, it is sent again, and batches keep to Raft's lane for 5 s. That is the one copy of what may still be queued.
4. **A word.** Each answer to Raft's heartbeats says up to when the leader has this follower's notes, and whether more are waiting.
5. **The leader goes by those words.** Waiting notes put off the leases that they might save. And the grace after an outage spares no lease whose notes are all in.
6. **One renewal.** All copies of a heartbeat count from the first to arrive, and a proof is not logged if its own heartbeat renews further. This needs no format.

## Why P5 holds

A lease must not end while a replica that has not been left behind has a note that would save it.

| Case | Why |
|---|---|
| The note is held back, or lost on its way | The word moves only with a confirmation, or inside the batch itself. It counts only in its own term |
| A later heartbeat has replaced it | That one says what was noted before it, and inherits the time since which the first was owed |
| A new leader | Every replica sends all again, and its word is zero until it has |
| The replica that noted it fails | The peer has it. Any majority has one of the two, so the new leader has it or waits for it |
| Earlier terms count towards the long grace | Only while a follower answers that has not just restarted. It is one of the two, or the leader is. Otherwise only the moments count in which this replica led |
| A replica has restarted, and lost its notes | Its word ends no grace until it has been in touch for 1.5 s. By then coordinators have told it again |
| A follower has just woken | Its word ends no grace for 50 ms, in which it reads its sockets |
| A replica is silent | It is passed over only after a whole grace of silence, in this term, during which the leader did not stand still |
| A follower's notes are over 1 s late | It is left behind only if the other follower answers and is not late. After an outage it has 3.6 s |

P6 is untouched: a note counts from its arrival, as before, and waiting for one renews nothing.

**Mixed builds.** A leader of 0.5.0 neither confirms nor waits, and counts on having had every note as a follower. So until `finalize` every replica sends as 0.5.0 does, gives no word, and the timers alone decide.
While the new map spreads, a follower that lacks it sends the old way, which any leader takes, and its empty word ends no grace. A leader that lacks it reads batches and waits for held notes, and confirms once it has the map.

**What is given up.** One case that the copies to all covered: nothing has been logged for most of a lease, the coordinator reaches only one replica, that one is out of touch at an election, and the peer with the copy has just restarted.
The other two have then left that replica behind, which P5 excludes.

## Figures

In the simulator. The restart is that of `a_shard_comes_back_from_a_restart_on_links_that_its_heartbeats_fit`, with 20 transactions offered in each 2 s.

| Option | Commits in each 2 s after the restart |
|---|---|
| As 0.5.0 | 5, 0, 0, 0, 0, 0, 0 |
| **This design** | 19, 20, 20, 18, 15, 19, 26 |
| And a rest of three round trips after each batch | 20, 20, 21, 16, 18, 19, 18. Not kept |

On real processes, without the single renewal, on a machine with a load average of 20 to 45 on 8 cores:

| Scene | 0.5.0, as its tester reported | Now |
|---|---|---|
| The only follower stops for 1.8 s in every 1.95. Four handoffs, on a lease of 5 s | Up to 18 s | 4.4 to 5.6 s, in one run |
| 150,000 open transactions on links of 8 Mbit/s, and a restart of all. Writes of 300 in seconds 20 to 50 | 0 | 275 in a tester's run, and **10** in mine. A third run was whole after 11 s |

That third run showed where the bytes went: the connections for entries carried up to three times what the notes did. Each copy of a heartbeat had renewed by a few milliseconds more, and so had its proof.
With one renewal that scene had 276 writes of 300 and a handoff of 3 s, in one run. The simulated restart also heals on links of 450 kB/s.

**No gain for a restart at the peak.** That is `a_large_fleet_comes_back_from_a_restart_at_its_peak`, where processors are short and links are not. Its own seed failed before the single renewal, and passes with it, which may be chance.

| Commits in seconds 14 and 15, of 1,600 offered | Seeds 1 to 7 |
|---|---|
| Notes as in 0.5.0, with one renewal | 1,700, 1,659, 1,632, 1,798, 1,785, 1,593, 1,976 |
| This design | **332**, 1,644, 1,486, 1,811, 1,811, 1,586, 1,785 |
| And 0.1 s between batches, seeds 4 to 7 | 1,653, 1,724, 1,661, 1,793. Not kept |

In seed 1 leaders keep moving, 56 times, until two nodes lead five shards each and others none. I did not find out whether the batches make that likelier.

## Wrong guesses

- **That a follower which has just restarted should stop the long grace from counting.** An independent tester (a model) restarted the only follower every 2.4 s, and a dead holder's lock never came free. A leader's own moments now always count: `a_dead_holders_lock_is_freed_beside_an_only_follower_that_keeps_restarting`.
- **That a trial of the link would find a stuck lane.** It tests the lane of work. With only the lane of snapshots stuck, 700 live leases ended: `leases_are_kept_through_a_follower_whose_lane_of_snapshots_is_stuck`.

## Tried, or thought through, and not kept

| Option | Why not |
|---|---|
| Own notes to the leader only, at once and unconfirmed | A design review (a model's) ran it: 1 seed of 20 collapsed where 5 had. But a late leader's notes die with it, which `p5_a_late_leaders_notes_outlive_it` shows |
| A word without confirmations | Batches can be lost, and the word passes them on another lane |
| Every batch on the lane of snapshots | Built first. It lost a live lease behind a congested follower: a doubted link pads its messages, and a batch of 100 bytes then waited for 2 s |
| The lane of work | Work that is stuck would then cost a lease |
| The coordinator says which replicas have answered it, and nobody forwards to those | On a full link the answers are late too, so all is forwarded just when it must not be. And old clients say nothing |
| Only the last heartbeat of each coordinator | It may have set out before the answer to the one before it, so two are kept, as before |
| Counting only this leader's moments towards the long grace | With a replica dead, leaders that keep failing would expire nothing |

## Cost

Format 9. Each answer to Raft's heartbeat has about 8 more bytes. Nodes open a connection for snapshots sooner. While a follower has notes on their way, leases end later by about one round trip with it.
The old way of sending stays in the source for as long as a build can run at format 8.
