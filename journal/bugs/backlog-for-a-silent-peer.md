# A leader deposed itself with a slow follower's backlog

**Seen.** In the simulator, a shard with values of 5 kB had a follower on a host that took 80% of its time. Its sound leader heard no majority, and resigned.

**Cause.** Large appends wait at the sender, and leave in pieces as the peer takes them. The follower fell 8 MB behind, and its link then counted as silent. Nothing waits for a silent link, so all of it left in one round. That filled the leader's own link for 0.4 s.

**Fix.** Once the link is silent, only the append at the head leaves, and the rest is dropped. Raft sends it again when the follower answers.

**Test.** `a_busy_shard_refuses_nobody_until_its_leader_has_left_a_full_host`, whose fourth seed had a second election.
