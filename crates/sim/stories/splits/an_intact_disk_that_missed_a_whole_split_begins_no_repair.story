# The map gives seat3 an empty replica of the child, which has lost nothing. A repair would roll Ann back.
ann: lock order/7
plan box
power off seat3
drain seat3
advance 9s
await end of split
wipe seat1
restart seat1
restart seat3
advance 3s
accept risk at seat3 intact
advance 8s
ann: put order/7 paid
ann: commit
---
ann: holds order/7=free
ann: committed
