# On the primary and on another shard. A key that she keeps, or locks again, still is one.
bob: begin pinned
bob: get seat/A1
ann: lock order/7 order/8 order/9
ann: lock seat/A1 seat/A2 seat/A3
ann: detach 1m
cat: resume ann
cat: unlock order/8 seat/A1 seat/A2
cat: lock seat/A2
cat: put order/7 paid
cat: commit
bob: lock order/8 seat/A1
bob: lock order/9
bob: lock seat/A2
bob: lock seat/A3
---
bob: reads seat/A1=free
ann: holds order/7=free order/8=free order/9=free
ann: holds seat/A1=free seat/A2=free seat/A3=free
ann: detached
cat: resumed
cat: unlocked
cat: holds seat/A2=free
cat: committed
bob: holds order/8=free seat/A1=free
bob: fails (conflict) [3 times]

