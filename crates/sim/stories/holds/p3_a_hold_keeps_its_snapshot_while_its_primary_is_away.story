# The seat's shard has reported nothing of the hold, to either meta leader.
history 10s
advance 10s
cat: put account/price 10
cat: commit
ann: lock seat/A1
ann: detach 5m
kill ann
pause seat
cat: put account/price 20
cat: commit
advance 40s
kill meta.leader
advance 40s
resume seat
advance 2s
bob: resume ann
bob: get account/price
---
cat: committed
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: reads account/price=10
