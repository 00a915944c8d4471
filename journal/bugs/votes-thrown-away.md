# Elections on slow disks threw away the votes that were being synced

**Found by** independent checks of disks, as [the slow voter](slow-voter.md) and as [what an earlier fix left](../handoffs-on-a-saturated-machine.md).

**How it showed.** A failover took up to 2.9 s on disks that had just begun to take 0.3 s to sync. It took 12 to 36 s if a voter that it needed took 1.8 s.

## Causes

| Cause | Fix |
|---|---|
| A candidate guessed how long its voter's sync would take. If it guessed short, it asked for pre-votes, the voter granted one at once, and the new term voided the vote. Three earlier fixes had each changed the guess | A replica ignores pre-votes while it syncs a vote. A candidate that asks for pre-votes still counts the votes of its term. The guess is gone |
| A candidate asked for votes only after its own was durable, so the two syncs came in a row | It asks at once, and wins only when its own is durable |
| The library counts a pre-vote that was granted for the term in which the candidate has stood since. Over a slow link, each such late answer began a new term | Only a pre-vote for the next term counts |
| A new leader whose log was slow gave the group to its only follower. That needed the same disk for another vote, and for every commit | A stalled log is a reason to transfer only if the followers that answer are a majority |

## Why asking early is safe

A candidate that crashes before its sync forgets the term, but has not led in it. It may stand in that term again, and get a vote that was given to its first request.
That request named a durable log, since a replica stands only when all its entries are synced. Only a leader can have changed that log since, and none removes a committed entry.

A voter that loses its disk may now hear of no term as high as the one that it voted in. But the candidate has then either forgotten that term, or reports it. In both cases it has recorded the voter's new start, and fences off the old vote.

## Rejected

- A message that says "my vote is on its way". It needs a new format, and a timer for a voter that dies after sending it.
- Standing before the log is synced, which would save a busy follower one more sync. After a crash, a late vote for the longer log could elect the shorter one.

## Cost

If a candidate's disk hangs for good just as it stands, its voters have now voted. They wait an election timeout, and not 40 ms, before one of them stands.
Voters of 0.4.0 still grant pre-votes while they sync, so the doubling of a candidate's patience stays.

## Tests

They are in `crates/sim/tests/raft_nodes/slow_votes.rs`. The planted bug `candidate_wins_before_fsync` covers the new risk.
The seeds missed this because no shape has syncs of over 0.2 s that end by themselves.
