# The follower's piece is older than Bob's commit when it arrives. That replica leads in the end.
ann: put seat/A1 ann
ann: commit
advance 100ms
damage seat/A1 on seat2
hold snapshots to seat2
add spare
drain seat3
await seat2 cannot be read here
advance 100ms
bob: lock seat/A1
bob: put seat/A1 bob
bob: commit
advance 100ms
deliver
advance 2s
stop seat1
advance 1s
cat: get seat/A1
---
ann: committed
bob: holds seat/A1=ann
bob: committed
cat: reads seat/A1=bob
