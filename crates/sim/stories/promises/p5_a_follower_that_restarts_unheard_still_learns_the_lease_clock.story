# The whole shard restarts, so the lease clock begins with the new leader. That never hears seat3, so nothing shows seat3
# that its readings are recent. A first lock needs a reading, and seat3 gets one from the other follower.
mute seat3 from seat1
kill seat
restart seat
advance 3s
cut ann from seat1 seat2
ann: lock seat/A1
advance 2s
---
ann: holds seat/A1=free

advance 10s
ann: commit
advance 1s
---
ann: committed
