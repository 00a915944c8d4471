# Ann's lock on the seat is on the two disks that are lost. Her primary is unharmed.
kill seat3
ann: lock order/7
ann: lock seat.A1
ann: put seat.A1 ann
wipe seat1
wipe seat2
restart seat1
restart seat2
restart seat3
advance 2s
accept risk at seat1
advance 3s
bob: lock seat.A1
bob: put seat.A1 bob
bob: commit
ann: commit
---
ann: holds order/7=free
ann: holds seat.A1=free
bob: holds seat.A1=free
bob: committed
ann: rolled back (aborted)
