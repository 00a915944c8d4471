regions 70ms 70ms 12ms clients:z2
lead from z2 z1
advance 8s
zones
replicas meta
---
seat z2, account z2, order z2, meta z2
meta: in z2 z1 z0

# Her connections are made.
ann: lock seat/A0 account.ann order.0
advance 1s
ann: rollback
advance 1s
---
ann: holds seat/A0=free account.ann=free order.0=free
ann: rolled back

# Two round trips of 12 ms for the lock, and two for the commit.
3 times: within 32ms ann: lock seat/A1 account.ann; ann: put seat/A1 ann; ann: put order.1 ann; within 32ms ann: commit
---
ann: holds seat/A1=free account.ann=free
ann: committed
ann: holds seat/A1=ann account.ann=free
ann: committed
ann: holds seat/A1=ann account.ann=free
ann: committed
