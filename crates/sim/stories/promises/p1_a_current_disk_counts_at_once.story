# Two replicas are killed and one is started again. It can prove its disk current, so the shard serves.
ann: put seat/A1 ann
ann: commit
kill seat1
kill seat2
restart seat2
advance 1s
bob: get seat/A1
advance 1s
status seat
---
ann: committed
bob: reads seat/A1=ann
seat1 is down, seat2 is a member, seat3 is a member
