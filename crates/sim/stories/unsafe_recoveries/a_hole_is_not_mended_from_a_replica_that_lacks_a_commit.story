# Only the third replica can read the seat, and it has yet to hear of Bob's commit.
ann: put seat/A1 ann
ann: commit
advance 100ms
hold entries to seat3
bob: lock seat/A1
bob: put seat/A1 bob
bob: commit
advance 100ms
damage seat/A1 on seat1
damage seat/A1 on seat2
cat: get seat/A1
advance 1s
---
ann: committed
bob: holds seat/A1=ann
bob: committed

deliver
advance 3s
---
cat: reads seat/A1=bob
