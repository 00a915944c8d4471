# The whole shard boots, so the lease clock begins with the new leader. That never hears seat3, so nothing shows seat3
# that its readings are recent. A first lock needs a reading, and seat3 gets one from the other follower.
power off seat
restart seat
mute seat3 from seat1
# The echoes of its recovery grow old.
pause seat
advance 1s
resume seat
advance 3s
leaders seat
cut ann from seat1 seat2
ann: lock seat/A1
advance 2s
---
seat: led by seat1, then seat1
ann: holds seat/A1=free

advance 10s
ann: commit
advance 1s
---
ann: committed
