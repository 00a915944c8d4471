# The seat's shard has been back, so its first absence counts for nothing with the next meta leader.
history 10s
kill seat
advance 7m
restart seat
advance 3s
cat: put account/price 10
cat: commit
ann: lock seat/A1
ann: detach 10m
kill ann
kill seat
kill meta.leader
cat: put account/price 20
cat: commit
advance 590s
restart seat
advance 3s
bob: resume ann
bob: get account/price
---
cat: committed
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: reads account/price=10
