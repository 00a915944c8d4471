# The leader has lost its link to one follower, and its own disk stops while nobody writes. It cannot notice that.
cut seat1 from seat3
advance 1s
stall seat1
advance 700ms

# Ann does not have to wait: the two followers commit her lock, one of them through the other.
ann: lock seat/A1
leaders seat
---
ann: holds seat/A1=free
seat: led by seat1

# That write shows the stall, and the leader gives way.
watch seat for 400ms gaps under 20ms
leaders seat
---
seat: leaderless for under 20ms
seat: led by seat1, then seat2
