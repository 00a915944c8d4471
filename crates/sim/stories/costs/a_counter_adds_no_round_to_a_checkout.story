# First her connections are made.
instant disks
ann: lock seat/A0 account.ann order.0
ann: add 9 to account/left
ann: commit
---
ann: holds seat/A0=free account.ann=free order.0=free
ann: committed

# The delta is prewritten beside the order.
ann: lock seat/A2 order/2
ann: put seat/A2 ann
ann: put order/2 ann
ann: add 1 to account/shop
measure under 30 ann: commit
---
ann: holds seat/A2=free order/2=free
ann: committed
4 round trips, 8 messages, and under 30 between nodes

# If neither is locked, the commit locks both first, so that it cannot deadlock with a single call.
ann: lock seat/A1
ann: put seat/A1 ann
ann: put order.1 ann
ann: add 1 to account/shop
measure under 30 ann: commit
---
ann: holds seat/A1=free
ann: committed
6 round trips, 12 messages, and under 30 between nodes

# A sale from one counter is two durable rounds.
measure under 13 ann: take 1 from account/left
measure under 13 ann: commit
---
ann: has 1 from account/left
2 round trips, 2 messages, and under 13 between nodes
ann: committed
2 round trips, 2 messages, and under 13 between nodes
