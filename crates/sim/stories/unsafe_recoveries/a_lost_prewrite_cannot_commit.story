# Ann has been told that her value is prewritten, so her commit needs nothing more of the seat's shard.
kill seat3
ann: lock order/7
ann: put seat/A1 ann
hold ann's commit to order
ann: commit
wipe seat1
wipe seat2
restart seat1
restart seat2
restart seat3
advance 2s
accept risk at seat1
advance 3s
bob: lock seat/A1
bob: put seat/A1 bob
bob: commit
deliver
advance 1s
---
ann: holds order/7=free
bob: holds seat/A1=free
bob: committed
ann: rolled back (aborted)
