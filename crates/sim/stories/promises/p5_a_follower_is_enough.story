# Ann reaches only a follower.
ann: lock seat/A1
cut ann from seat1 seat2
advance 15s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann

# That follower loses its link to the leader, and passes her heartbeats through the other.
cut seat3 from seat1
advance 15s
locks
---
seat/A1: held by ann

heal seat3
ann: put seat/A1 ann
ann: commit
advance 3s
---
ann: committed
