# Every link has the same delay, and every replica a node to itself. The limits leave room for one read ceiling's
# entry, which is four messages. First her connections are made.
instant disks
ann: lock seat/A0 account.ann order.0
ann: scan
ann: rollback
---
ann: holds seat/A0=free account.ann=free order.0=free
ann: reads nothing
ann: rolled back

# A checkout that locks its order's key.
measure under 17 ann: lock seat/A1 account.ann order.1
ann: put seat/A1 ann
ann: put account.ann paid
ann: put order.1 ann
measure under 17 ann: commit
---
ann: holds seat/A1=free account.ann=free order.1=free
2 round trips, 6 messages, and under 17 between nodes
ann: committed
2 round trips, 4 messages, and under 17 between nodes

# One that does not.
measure under 13 ann: lock seat/A2 account.ann
ann: put seat/A2 ann
ann: put account.ann paid
ann: put order.2 ann
measure under 21 ann: commit
---
ann: holds seat/A2=free account.ann=paid
2 round trips, 4 messages, and under 13 between nodes
ann: committed
4 round trips, 6 messages, and under 21 between nodes

# A seat map with its timestamp, and a read at a known one.
ann: scan seat
ann: begin
measure under 5 ann: scan seat
measure under 5 ann: get account.ann
ann: rollback
---
ann: reads seat/A1=ann seat/A2=ann [2 times]
2 round trips, 2 messages, and under 5 between nodes
ann: reads account.ann=paid
1 round trips, 2 messages, and under 5 between nodes
ann: rolled back

# A read that meets a vote asks its primary.
bob: lock seat/A3 account.bob
ann: get order.1
measure under 11 ann: get account.bob
---
bob: holds seat/A3=free account.bob=free
ann: reads order.1=ann
ann: reads account.bob=free
3 round trips, 3 messages, and under 11 between nodes
