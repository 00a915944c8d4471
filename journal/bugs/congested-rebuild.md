# Takeovers restarted a rebuild for ever

**Found by** a story written for the work on [congested links](../congested-links.md#a-rebuild-under-a-congested-leader). Behind a link of 20 kB/s a wiped replica was never rebuilt, and the shard never served.

**Cause.** The wiped replica votes only for a log as long as the leader's was when it rejoined. The other follower lacked that, so it deposed the leader and lost. The leader won again and began a new snapshot, and complained before its entries had arrived.

**Fix.** A leader names a successor only if the others would elect it: each is fit, or has answered in this term and the successor has the log up to where it ended when that one became unfit.

**Test.** `p1_a_rebuild_under_a_congested_leader_ends`.

**Cost.** A congested leader stays until a follower has that much. One takeover can still fail, between the wiping and the replica's first answer.

## Still open

In `a_congested_leader_is_replaced_while_it_rebuilds_a_follower` the sound follower lacks an entry of about 40 kB. The wiped replica may have acknowledged that, so it may be committed, and only the leader has it.
No successor can serve before it has crossed the link, which takes 2 s at 20 kB/s. So no design keeps the 0.7 s. Until then the shard has only one well replica that has caught up.

The takeover comes after 13.5 s, though. I blamed repeated probes with that entry.

**Tried, and not kept.** Where even heartbeats are slow, repeating a probe only after as long as work has waited for its echo. That gave 13.0 s.

**Traced.** Repeated probes with that entry are not the cause. In a later run the takeover came after 12.7 s:

| s | The link carries |
|---|---|
| 0 to 2 | The entry, to the sound follower. The leader has resigned and won again meanwhile, so that refuses it as of an old term |
| 2 to 4 | The same entry, to the replica that has been wiped since |
| 4 to 6.8 | Heartbeats and requests for votes, some padded. Then the new term's first probe, which lacks the entry and is rejected |
| 6.8 to 12.4 | More heartbeats and such probes, and then the entry again |

A leader could start its probes where its voters have said that their logs end. By this trace that would save one of the two passes through the queue, and leave about ten times the 0.7 s, so it was not built.
