# The operator's word was meant for another shard of that node. This one's second good disk is only away.
ann: lock order/7
ann: lock seat.A1
ann: put seat.A1 ann
cat: follow as outbox
power off seat1
power off seat2
power off seat3
restart seat2
advance 2s
accept risk at seat2 intact
advance 2s
restart seat3
advance 2s
accept risk at seat2 intact
accept risk at seat3 intact
advance 3s
ann: commit
advance 1s
---
ann: holds order/7=free
ann: holds seat.A1=free
ann: committed
cat: is fed seat.A1=ann
