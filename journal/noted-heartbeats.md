# Noted heartbeats were dropped before any leader had logged them

**Found by** an independent check of leases. With two replicas down for 15 s the third answered every heartbeat, and the holder was expired when they came back. So was one whose
leader died after 13 s of commits that did not get through. After the first fix, reading showed the same once the notes passed 8 MiB, and a check of the core showed it by restarting the third replica.

**Cause.** Each note renews only a lease that the one before it kept alive, so losing the oldest breaks the chain. Replicas dropped them after 6 s, then at 8 MiB, and at every restart.

**Fix.** A note stays until the applied log is 3 s past it, and has been for 3 s. The second part is for a leader that follows an outage: its first entries are past every note, and it may die before it logs them.

And the coordinator keeps the chain too. Each `Noted` has the shard's clock, so it can work out for each lease when an unbroken run began and how far that renews, without its own clock. Once the lease is half gone its heartbeats
say so, and a leader accepts the run if the lease still ran at its beginning. A replica therefore keeps only each coordinator's last 10 s, or its last second if that is over 8 MiB.

**Tests.** `p5_one_replica_keeps_a_lease_through_an_outage`, `p5_the_replica_that_keeps_a_lease_restarts`, `p5_replicas_keep_a_lease_in_turn`, `notes_bridge_an_outage_of_any_length`, and against a revival `p6_notes_do_not_bridge_a_silence`.

**Rejected.** Merging notes at the replica. It does not know the lease of a transaction that its log lacks, the lists change from one heartbeat to the next, and a restart would still lose them.

**Cost.** While no leader answers, a heartbeat has up to 28 more bytes for each transaction. If one second of all coordinators' heartbeats for one shard passes 7 MiB, which takes over 200,000 transactions there, the oldest notes still go.
`each_coordinators_last_note_is_kept_however_many_transactions_a_shard_has` showed that.

**A fix that was undone.** In 018d755 a replica borrowed what it needed beyond its 8 MiB, up to half of what its node's locks may take. An independent check then gave a shard 300,000 transactions and an outage of 20 s.
Each new leader spent up to 1.6 s on all those notes in one turn, was deposed for that, and had them sent again, so the shard stayed down for over 42 s. Without that fix it was back in 4 to 9 s, and all 300,000 committed, in three runs.
Keeping more notes needs a leader that works through them in slices, and judges no lease until it has.

## The last two, in slices

A replica now keeps each coordinator's last two heartbeats to each replica, in one ordered map. That replaces two time limits, the set of known notes and the rule for repeats.
Its room grows by 256 bytes for each transaction in the shard's table, so heartbeats of transactions that do not exist still get only 8 MiB. Notes are passed on a step's worth in each round,
and a leader's grace lasts while any from the first 1.5 s of its term is unread.

| Option | Why not |
|---|---|
| Only the last | A trial passed all stories and 300 `stormy` seeds. But a replica that stalls after noting a heartbeat, and before answering, then reads repeats that prove nothing, and would drop the one that came in time |
| A loan from the node's lock memory, as in 018d755 | The table's own size bounds it as well, with no shared account |
| Grace while any note is unread | A flood of heartbeats could then put off expiry for ever |

On real processes: one shard on three nodes, 30 coordinators, and two nodes stopped for 15 s, on a machine with a load average of 60 to 80. One run each, except as noted.

| Open transactions | Before | After |
|---|---|---|
| 300,000 | One election, no lease lost | Two elections within 0.8 s, no lease lost |
| 600,000 | Two runs, at a lower priority: still changing leaders after 29 and 49 s, and neither had finished by its time limit | 14 elections in 14 s, and then steady. No lease lost |

So the lost leases were shown only by the unit test, and not on processes. At 600,000, which is 240 times the sale night's load on a shard, leaders still stalled as they started, which was [fixed later](bugs/elections-after-an-outage.md).
