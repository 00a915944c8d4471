# seat3 has an empty replica of the child, which has lost nothing. The operator goes to seat2 first. A repair would roll Ann back.
ann: lock order/7
plan box
power off seat3
drain seat3
advance 9s
await end of split
wipe seat1
power off seat2
restart seat1
restart seat2
restart seat3
advance 3s
accept risk at seat2 intact
advance 2s
accept risk at seat3 intact
advance 8s
bob: put box/B1 bob
bob: commit
ann: put order/7 paid
ann: commit
---
ann: holds order/7=free
bob: committed
ann: committed
