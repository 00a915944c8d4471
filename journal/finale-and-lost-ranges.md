# The simulator's finale beside a lost range

The finale failed two runs in which the store did what docs/damage.md says.

- It waited for all locks to go before it gave a lost range of verdicts up, but such a holder's locks on other shards stay until
  then. It now lets only those stay, leaves their rows out of the first audit, and demands that no lock is left afterwards.
  Giving the range up first would have been simpler, but erases what the checks read.
- Its audit chose its rows in a moment in which the leader was asking a rebuilt peer again, and so listed nothing as lost. Where a
  store has been stranded, the audit now first waits until damage is mended or listed. Waiting before the look at the locks
  was not enough, since the list went away during that.

## A lender that is cut off

One of 10,000 `stormy` seeds lost a range of a child's verdicts. The leader had just been rebuilt from a replica with a hole. The third
was born late with a sound copy, and only the replica with the hole had the log that it lacked. That one was cut off. A shard with no majority
does not wait for a log that is away, so the leader took what the old store had and replaced it.

`an_old_store_gives_its_verdicts_and_the_shard_serves_while_the_only_log_that_reaches_it_is_away` demands this when the lender is dead.
But `witness_stranded` counts the log of any running node, so the seed fails.

| Option | Outcome |
|---|---|
| The witness treats a cut as a death | Rejected. The data would still be lost. |
| Wait for the lender | The shard would be down for as long, for a range that few calls need. |
| A snapshot leaves the log before it in place | Not built. It would have mended both failing seeds, but not a replica that came with an empty disk. |
| The old replica takes only the leader's log, and fills the gap later | Not built. The shard would have one current store meanwhile, and a log that is never trimmed. |
| Fork the old store before the snapshot, and replay the lender's log onto the fork | Chosen. The replica mends from it as from a peer, so fetching is unchanged. |

The fork takes the end of the old log along, in its checkpoint. A lender trims what every member has logged, which is more than a restarted one has applied.
Until the lender is back or drained, it costs the old store's disk and its lock table's memory.

## A lender that does not know of the hole

On real files, 8 of 22 runs lost the row for good when the lender came back. A replica kept its log only for holes of its own, and the lender had not
read its damaged row yet. Since the snapshot, every member was past its log, so it trimmed at the first heartbeat. If that came before the
fork's request, it refused, and the fork was deleted as useless. The simulated test missed this because its lender knew of another hole.

| Option | Outcome |
|---|---|
| A leader that keeps its log stops saying how much every member has | Not enough. A lender also trims once it has applied more than it retains, and it may lead itself. |
| Probes ask for the log to be kept | Still a race, since entries and heartbeats can come before the next probe. |
| Never delete a fork that was refused | The row would stay lost, since the log is gone. |
| Every message between replicas says whether the log is wanted | Chosen. Whatever lets a replica trim also tells it not to. It costs a byte in each message. |

A leader passes a follower's wish on. A restart forgets it, so a replica first trims when a fresh message from its leader, or to it as leader, says that it may.

## Two more ways to lose the lender

Reading suggested that in a move with four voters, a lagging replica's refusal could end the fork. Four voters are not what it takes: a commit without the old store needs all
the other three. But a lender that returns with an older disk lags too, and a test then lost the row. It had the first entries that the fork lacked, and refused because it did not yet have the last.

| Option | Outcome |
|---|---|
| It lends what it has | Only the goal's entry shows that its log is the leader's, after a repair too. |
| Every lender that is behind the goal stays silent | Two old replicas would wait for each other. |
| It stays silent if its log is later than the borrower's, in Raft's order, and it is not stranded itself | Chosen. The borrower already waits for a silent lender. |

A borrower that gets further also forgets earlier refusals, since a log that began too late may reach it now.

The same reading found a loss in moves after all. A move waited for what the leaving replica's store could add, but not for its log, which may be the only one to reach a third store that is away.
The move could compare the logs of those who stay, but it cannot know where the absent store ends. So it waits while any other store may fill a hole, until that node is back or drained.
