# The payment is long enough for the shards to fall idle. The oracle is asked beside the order's prewrite, and not after it.
instant disks
ann: lock seat/A0 account.ann order.0
ann: scan
ann: rollback
ann: lock seat/A2 account.ann
ann: put seat/A2 ann
ann: put account.ann paid
ann: put order.2 ann
advance 400ms
measure under 40 ann: commit
---
ann: holds seat/A0=free account.ann=free order.0=free
ann: reads nothing
ann: rolled back
ann: holds seat/A2=free account.ann=free
ann: committed
4 round trips, 8 messages, and under 40 between nodes
