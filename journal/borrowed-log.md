# Catching up from a follower's log

**Problem.** One replica is damaged, a second is rebuilt from it, and the sound third is briefly away. If the rebuilt one then leads, its log begins at its snapshot.
The third counted as too old even if it lacked one entry, and a snapshot replaced the only store that could close a hole in the verdicts. The seeds showed it, and such runs were excused.

| Option | Why not |
|---|---|
| Hand the lead to the replica with the longer log | Raft would have to know of damage, and balancing would hand it back. |
| Send the older log with each snapshot | It works even if the source then dies. But the receiver would put up to 4 GiB into the shared WAL in one write, or need a WAL that grows backwards. |
| The replica that is behind borrows the entries from any peer | Chosen. They arrive through the usual appends, under the throttle, and only while the leader has holes. |

The lender need not be current, or even have a store. It checks that its log has the entry before the leader's first, so all that it lends is what the leader once had.

**A wrong guess.** At first the leader kept the old store for as long as a silent peer might have the log. One seed in 1,500 then had a majority and no leader for 13 s, since the silent peer was the third voter.
By then the leader has taken every verdict and every unchanged row from the old store, and rows that it cannot prove keep that store anyway. Waiting could only show that the hole has no *other* verdicts. So a shard without a majority goes on.

**The seeds.** Damage used to strike only while all good replicas were up and within each other's logs. It now strikes whenever two disks are good.
A lost range is accepted only if it was damaged on the others while a replica was beyond every log, which the simulator checks against the logs themselves.

The wider fault found a bug. With one disk empty and one rebooted and damaged, a repair that lost no commit discarded the sound store, because its log had an uncommitted entry that the new leader lacked.
A store records how far its rows go, so it is now discarded only if they may include an entry that was given up.

It also showed that the check of service took every `damaged` for groundless while the shard had a majority. That answer is right if the replicas that answer are all damaged and the third is away, and only then is it accepted.

**Cost to the checkout.** None: each round looks at one empty map.

**Commits that were given up.** A replica took any entry at or below its commit index for its own, whatever the term. After `accept-risk`, one that came back with given-up commits therefore
counted as able to catch up for ever, and a leader with holes withheld its snapshot. A script showed it, but only once the leader's log was longer than the replica's: otherwise the first append exposes the difference.
It gave no wrong answer, since appends and fetched rows are checked by term. The term is now compared here too.
