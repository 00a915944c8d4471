# The seat's lock is lost, and so is the end of Cat's. Ann's primary has the value that her commit carried.
cat: lock account/cat
cat: lock seat.A1
kill seat3
cat: rollback
ann: lock order/7
ann: lock seat.A1
ann: put seat.A1 ann
wipe seat1
wipe seat2
restart seat1
restart seat2
ann: commit
restart seat3
advance 8s
accept risk at seat1
advance 3s
bob: lock seat.A1
---
cat: holds account/cat=free
cat: holds seat.A1=free
cat: rolled back
ann: holds order/7=free
ann: holds seat.A1=free
ann: committed
bob: holds seat.A1=ann
