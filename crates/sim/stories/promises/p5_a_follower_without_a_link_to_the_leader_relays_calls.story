# Ann reaches only seat3, which reaches the leader only through seat2.
ann: lock seat/A1
cut ann from seat1 seat2
cut seat1 from seat3
advance 10s
ann: put seat/A1 ann
ann: commit
advance 500ms
---
ann: holds seat/A1=free
ann: committed

# The same when seat3 still hears the leader, and is not heard.
heal seat1
mute seat3 from seat1
advance 1s
ann: lock seat/A1
advance 1s
---
ann: holds seat/A1=ann
