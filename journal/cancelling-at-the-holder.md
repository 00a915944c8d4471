# A shard had a majority and no leader while the meta group was down

**The problem.** While a third voter is silent, the other two [give each other receipts](receipts-while-running.md), each under a bond to ignore the third.
Only the meta group could end a bond. If that was down when the third returned, the third stayed ignored, and one more failure left the shard without a leader.
It was the commonest failure of the seeds. Two traces showed two causes.

| Trace | Cause |
|---|---|
| The third had been back for 1.2 s when the leader stopped in order | Both givers were up all that time, and could have told each other |
| The third had been away for only 0.5 s | Followers do not talk to each other. A new leader took its time as a follower for the third's silence, and bonded after 0.35 s |

## Options

| Option | Verdict |
|---|---|
| The giver asks the holder too, and the first answer ends the bond | Chosen. A use needs both the holder and the meta group, so either can prevent it |
| Enter no bond while the meta group is down | It misses a bond from before the outage, as in the first trace. A power cut during the outage would also need an operator, where now it waits only for the meta group |
| A new leader times its own second | Tried before. Each transfer then puts off the first receipt |
| Each heartbeat says how long the leader has missed any voter | Chosen. It takes one byte. A replica that has heard no leader counts from its own start |

## Why the holder's word is enough

The giver asks only after its last receipt under that bond. The holder answers only if it is proven, and then never shows a receipt of that bond, even one that arrives later.
It keeps that in memory, which is enough, since a receipt is good for only one start of its holder.

It cannot have shown one already. It shows a receipt only after it has synced the giver's next start, and from then on it fences off the process that has the bond.

The giver takes the answer only from the boot of the holder that got the receipts. A later boot may be on a copy of the folder, while the old process runs on with the receipt.

The exhaustive model of one group got this step, in which the meta group learns nothing.

| Model | Result | Test |
|---|---|---|
| Commits, terms, delayed receipts, moved folders | Safe, in 37,581, 28,010, 39,580 and 1,173,579 states. Power cuts still recover | |
| The holder keeps the receipt, or takes a late one | Loses a commit | `p1_a_holder_shows_no_receipt_that_was_cancelled_with_it` |
| The holder answers a folder that it knows was left | Loses a commit | The fence on every message |
| Any proven boot of the holder may answer | Safe, in 78,919 states | `a_holder_that_has_started_elsewhere_ends_no_bond` |

The code is stricter than the last row. The model allows one old disk at a time, and counts a running folder that was left as one. The test has both at once, and forgets a term without the rule.
That case was safe before this change, so it stays safe.

Only the leader hears the third return. So a follower cancels as soon as its leader does, and not 0.2 s later when its bond lapses.

A checkout has no further message, entry or allocation.

`stormy` seed 2007311 had the first cause. The third had been back for 3.5 s when the leader was paused, and the shard had no leader for 5.2 s. It passes now, and so does 2008839.

In `sick` seed 2009257 a split's child bonded 0.64 s after its birth, since it had never heard the third. Its candidate then ignored the third's vote, and waited 0.4 s before it stood again.
A candidate now asks the third again when its bond ends.

`sick` seed 3000797 had the same symptom and [another cause](bugs/rebuilding-the-only-follower.md).

## What no design can serve

Call the replicas A, B and C, and the meta group M. These three wishes cannot all be met, unless safety rests on clocks:

1. No acknowledged commit is lost when one disk goes back to an old copy.
2. With C dead for a while, A and M alive, and B booted after a power cut, the shard serves.
3. B and C serve whenever both are proven and reach each other.

C has been silent for long, and B's disk is copied. Take three runs from that moment.

| Run | What happens |
|---|---|
| X | A and M die. C returns. By wish 3, B and C commit a write |
| Y | B loses power, and boots much later. C stays dead. By wish 2, A and B serve |
| Z | A and M are cut off from B and C. C returns, and they commit as in X. C dies, B boots on the copy, and the cut heals |

Until the commit, B and C get the same messages in Z as in X, so they commit. A, M and the booted B have the same disks and messages in Z as in Y, so they serve, without that commit.
That breaks wish 1. A receipt that expires would tell Y from Z, but it meets wish 2 only for boots that are quicker than the time for which it gives up wish 3.

So before B works with C, it must reach somebody whom Y needs: A, or a majority of M. Wish 3 is given up, because its wait ends by itself when either is back, and wish 2's would need an operator.
It takes three faults at once. It cannot happen if all groups span the same three zones and only whole zones fail.

### A holder that has booted

A's word is not enough if it has booted while M was down, unless a folder that was left may serve beside an old disk. The store waits for an operator there, and must go on doing so.

| Run | What happens |
|---|---|
| X | M dies, and A boots. C returns, and A rejoins. A dies. B and C commit a write |
| Y | A is paused, and B loses power. C stays dead. B boots, A wakes, and by wish 2 they serve |
| Z | M is cut off. A is paused, and starts elsewhere on a copy of its folder, which looks like a boot. B and C commit as in X. C and the new A die, B boots on its copy, the old A wakes, and the cut heals |

As before, Z looks like X until the commit, and like Y afterwards.

## The condition that P4 needs

Two replicas are a majority unless one is still bound to ignore the other.

- B may be bound to ignore C once B has worked with A after a second of C's silence.
- B asks to end that when it hears C, when its leader does, 0.2 s after it last worked with A, or when it restarts.
- It ends with the first round trip after that, either with a meta group that can commit, or with A, if that is proven and has not booted since the bond began. It also ends if B boots.

C relays that round trip if only it reaches both. I had listed this as not built, until a trace showed that the transport does it for every message.

## What the checks excuse

`rebooting` seed 3001170 drew the first proof's run X. The simulator now counts C as absent only while all of these hold:

- B has logged a bond, and has neither logged its end nor booted.
- C had been in trouble for the second before, less a heartbeat interval and a tick.
- A is in trouble, and B is not.
- Since C returned, or A and B had been apart for 0.6 s, B has had no 0.1 s in which it was well together with M, or with an A that has not booted unknown to M.

The first alone would be exact for sound code, but would excuse any bug that keeps a bond. The others come from the faults, and not from the nodes.
My first version lacked the third. A dead A's own bond never ends, so it excused every later wait for C.

With a bug planted that keeps B's bond, the checks found P4 broken in four of six scripts that give B a chance to end it. In the other two C never hears a leader again, and an older rule counts such a replica as not caught up.
The scripts' test fails in all six.

## What is open

In `stormy` seed 3001448, B was cut off just after it had bonded. A booted while M was up, and B returned only after M had failed. When A then failed too, B still ignored C.
No proof covers that, and the checks do not excuse it. M could have recorded A's boot, which voids all receipts at its earlier process, and A could have brought B that word.
It would take a commit of M after each boot, and a new field in the replica's record, for a run that needs five faults. To let any proven boot answer is simpler, but loses the commit of run Z.

That was [built later](bugs/bonds-outlast-the-meta-group.md).
