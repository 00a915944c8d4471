# Every link has the same delay, and every replica a node to itself. First her connections are made.
instant disks
ann: lock seat/A0 account.ann order.0
ann: scan
ann: rollback
---
ann: holds seat/A0=free account.ann=free order.0=free
ann: reads nothing
ann: rolled back

# A checkout that locks its order's key.
measure under 1 ann: lock seat/A1 account.ann order.1
ann: put seat/A1 ann
ann: put account.ann paid
ann: put order.1 ann
measure under 1 ann: commit
---
ann: holds seat/A1=free account.ann=free order.1=free
2 round trips, 6 messages, and 36 between nodes
ann: committed
2 round trips, 4 messages, and 12 between nodes

# One that does not.
measure under 1 ann: lock seat/A2 account.ann
ann: put seat/A2 ann
ann: put account.ann paid
ann: put order.2 ann
measure under 1 ann: commit
---
ann: holds seat/A2=free account.ann=paid
2 round trips, 4 messages, and 36 between nodes
ann: committed
4 round trips, 6 messages, and 16 between nodes

# A seat map with its timestamp, and a read at a known one.
measure under 1 ann: scan seat
measure under 1 ann: get account.ann
ann: rollback
---
ann: reads seat/A1=ann seat/A2=ann
2 round trips, 2 messages, and 18 between nodes
ann: reads account.ann=paid
1 round trips, 2 messages, and under 1 between nodes
ann: rolled back

# A read that meets a vote asks its primary.
bob: lock seat/A3 account.bob
ann: get order.1
measure under 1 ann: get account.bob
---
bob: holds seat/A3=free account.bob=free
ann: reads order.1=ann
ann: reads account.bob=free
3 round trips, 3 messages, and 6 between nodes
