# The row that others still see is no change to what Bob has read.
ann: lock seat/A1=free
ann: detach 1m seat/A1=held
bob: resume ann
bob: unlock seat/A1
bob: scan seat
cat: put order/7 pending
cat: commit
bob: lock order/7
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: unlocked
bob: reads nothing
cat: committed
bob: holds order/7=pending
