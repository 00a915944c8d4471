# A hold that has been paid for

## The problem

In [the first design](holds.md) a resume took the detached transaction over, and from then on it was an ordinary one. So a handler that raised, or a
gateway that died, rolled back a seat with 290 s left and the card charged. And `detach` only saved the buffered writes, so the commit
could still meet a conflict, a lock or a full node. Scripts against real clusters showed each.

The hard part is "as it was detached". A resumer locks and prewrites on shards that the primary has never heard of, and its requests may arrive after its successor's.

## A resumer is a transaction of its own

Three designs were worked out on paper. Only the last was built.

| Option | What it needs |
|---|---|
| One identity, with an epoch in every request | An undo on each shard that reverts locks, intents and shares to the detach. The epoch in the stored verdict, or a round that registers each shard with the primary. A second kind of watch, for "this epoch has ended". Fencing in heartbeats, queues and the search for deadlocks |
| A child transaction that *moves* the hold's locks to itself | Moving them back at its rollback, in steps for a large one. A share that shrinks meanwhile could be taken by others |
| A child transaction whose locks lie *beside* the hold's | A key may have two holders in the index, and a debit that both have counts once |

With the last, giving back is not a mechanism at all: it is the child's ordinary rollback, by expiry, drop or failed commit. Its heartbeats are its own
coordinator's, so the list of foreign ids in a heartbeat went, and an old owner's delayed heartbeat no longer buys a resumer an interval. P4 to P6 are checked for it as for anybody.
No stored type changed its layout.

It costs a round: the hold's votes are under another name, so a resumer that writes another shard prewrites.

What was left to decide:

- **Two resumers on one shard.** The later could wait until the earlier's verdict has been fetched, but then the commit needs a link between two shards. Instead the primary numbers the turns, and a higher number proves the earlier rollback.
- **Detaching again.** Making the child the new hold would chain identities without bound, and the first token would say "rolled back" of a transaction that commits. So the hold takes the child's locks, and the child ends with a reason that sends its token on to the hold.
- **What a lapsed resumer is told.** Not `expired`: the manual's webhook refunds the card on that, and the next delivery would then sell the seat. Not `already_resumed`, which old programs take for success. It is `unavailable`.
- **Whose token.** With the hold's, the usual `settle` after an unknown commit would end a paid hold, and "committed" could be another resumer's writes. So it is the resumer's.
- **A second detach whose answer is lost.** Nobody would have the new handle. Keeping the old one valid would let a repeated step add its deltas twice, and a confirming round needs both states in the record. So the next secret is drawn at the resume, and told then.
- **A wrong secret after the commit.** A verdict has no room for the secret, so a mistyped handle was told "committed". Handles now carry a checksum. One that is forged with a right checksum still learns the verdict, as any token does.

## Detach as a prepare

Prewriting at the detach would be the textbook prepare. But every reader of those rows would ask the primary for ten minutes, and a prewritten delta stops its counter from folding.
So the hold takes plain locks. Its deltas are logged with a floor above every timestamp: others count them when they judge funds and overflow, no reader waits, and no verdict applies them.

A hold that took 2 and added 5 at first kept only its debit. Others could then fill the counter, and its commit failed on overflow. Its share now keeps the reservation and the credit.

The hold of 63 rows of 1 MiB failed for memory because it saved each locked row's old value beside the new. Those are now left out, which pays for reserving the commit's 63 MiB.

## Checks

The simulator's resumers drop, give back, cancel their commits and share nonces. In 1,500 small seeds 214 of 1,697 resumes followed a give-back. Neither those, 1,500 counting seeds nor two runs of `chaos` found a fault in the design.
One was found by reading: an explicit rollback first settles the resumer's own commit, and took that answer for the hold's if a heartbeat had brought the verdict meanwhile.
