# The oracle does not count the minute that it was away. The seat's shard must not wait for it to.
kill meta
advance 60s
bob: lock seat/A2
kill bob
kill seat.leader
restart meta
advance 8s
ann: put seat/A1 ann
ann: commit
advance 15s
---
ann: committed
