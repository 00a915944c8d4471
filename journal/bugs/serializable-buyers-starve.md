# Serializable runs that read a hot counter used up their attempts

**Found by** the author of [prelocks](locks-of-a-retry.md), and by an independent tester (a model). No release had it.

**How it showed.** Sixteen serializable buyers each read a counter and added to it. 119 of 400 runs failed as `conflict` after ten attempts. No answer was wrong.

**Cause.** Such work passes only if nobody changes the counter meanwhile. 0.4.0 locked the counter for it, which stopped all sales for 30 s behind a basket. A weak prelock was still a logged lock, which cannot stand beside a share.
So every `add` took it away, and the run did not even ask for one. A new leader could not tell it from an ordinary lock either, so sales waited behind it after an election.

**Fix.** A weak prelock is no longer in the log or the lock table. The leader only keeps the row for its holder (`waits/prelocks.rs`), and a new leader forgets that. Reservations pass it, and it passes them.
A delta that arrives meanwhile is parked until the holder's verdict, for 0.25 s for each attempt that the run has lost and 1 s at most. The next holder is answered once those deltas have their verdicts, so sales and retries take turns.

| Not taken | Why |
|---|---|
| A firm prelock after two conflicts | That is 0.4.0's bug again, one conflict later |
| Only those who have read the counter wait | Plain buyers would still starve the run, and so would one basket |
| Putting deltas in the wait queue | A commit with a short `lock_wait` would fail because of a lock that nobody had asked for |
| Taking the prelock away when a delta has waited in vain | That delta is often about to conflict itself. It goes when one commits |
| Refusing all prelocks in a queue in which a `take` has waited 0.25 s | Tried. Beside six threads that lock the counter, some runs needed eight attempts |

At first `leasehold locks` left such a prelock out, so `abort KEY` could not end a stuck attempt. An independent tester, a model, found that, and it is listed again.

**Result.** The tester's 400 runs commit in 805 attempts, against 812 on 0.4.0. With a basket and six plain buyers beside them, 192 runs of 192 took two attempts, and the slowest of 1,076 plain sales took 0.17 s.

**Cost.** A commit on a counter may wait a second, and again at its primary if it has counters on several shards. Work that takes longer than that cannot pass beside steady sales: it could only if they stopped for as long.
In format 6 a prelock was an ordinary lock. It waited only 1 s, so behind a basket each attempt stopped the sales for that long. No build uses that format since format 8.

**Why the tests missed it.** The seeds' runs make three attempts, and nothing judges that they get through.

**Tests.** The stories `a_serializable_buyers_retry_gets_through_beside_others_who_read_the_counter`, `slow_work_holds_a_counters_commits_up_only_for_a_moment`, `a_take_passes_prelocks_in_line` and `no_sale_waits_for_a_prelock_after_an_election`.
