# Takeovers restarted a rebuild for ever

**Found by** a story written for the work on [congested links](../congested-links.md#a-rebuild-under-a-congested-leader). Behind a link of 20 kB/s a wiped replica was never rebuilt, and the shard never served.

**Cause.** The wiped replica votes only for a log as long as the leader's was when it rejoined. The other follower lacked that, so it deposed the leader and lost. The leader won again and began a new snapshot, and complained before its entries had arrived.

**Fix.** A leader names a successor only if the others would elect it: each is fit, or has answered in this term and the successor has the log up to where it ended when that one became unfit.

**Test.** `p1_a_rebuild_under_a_congested_leader_ends`.

**Cost.** A congested leader stays until a follower has that much. One takeover can still fail, between the wiping and the replica's first answer.
