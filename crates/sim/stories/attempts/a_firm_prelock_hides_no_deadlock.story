# A commit that has to wait gives its row on a higher shard back.
ann: begin attempt:2
ann: insist on order/7
ann: get order/7 seat/A1
bob: lock seat/A1 order/7
ann: put seat/A1 ann
ann: put order/7 ann
ann: commit
advance 1s
bob: rollback
---
ann: prelocked
ann: reads order/7=free seat/A1=free
bob: holds seat/A1=free order/7=free
ann: committed
bob: rolled back

# A lock call keeps it, or a busy guard key would cost the work its row in every attempt. So there is a cycle, and only then does she let go.
ann: begin attempt:3
ann: insist on order/7
bob: lock seat/A1 order/7
ann: lock seat/A1 order/7
advance 1s
bob: rollback
---
ann: prelocked
bob: holds seat/A1=ann order/7=ann
ann: holds seat/A1=ann order/7=ann
bob: rolled back

