# The leader's clock misses 3 s, and nobody can replace it. Ann has a follower's reading, and the leader
# sees her lock before it hears a peer. A lease by its clock would be over as soon as that catches up.
cut seat2 from seat3
deafen seat1 from seat2 seat3
suspend seat1
advance 2s
ann: begin lease:3s
ann: lock seat/A1
advance 1s
resume seat1
heal seat1
heal seat2
advance 5s
ann: put seat/A1 ann
ann: commit
---
ann: holds seat/A1=free
ann: committed
