# The operator's word was meant for other shards of those nodes. A recovery of this one would roll Ann back.
ann: lock order/7
power off seat2
wipe seat1
wipe seat3
restart seat1
restart seat2
restart seat3
advance 2s
accept risk at seat2 intact
advance 1s
accept risk at seat1 intact
accept risk at seat3 intact
advance 5s
ann: put order/7 paid
ann: commit
advance 1s
---
ann: holds order/7=free
ann: committed
