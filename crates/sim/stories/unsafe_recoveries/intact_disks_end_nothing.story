# One machine is dead and another has booted. The operator knows that its disk is as it was.
ann: lock order/7
ann: lock seat.A1
ann: put seat.A1 ann
cat: follow as outbox
power off seat1
power off seat2
restart seat2
advance 2s
accept risk at seat2 intact
advance 2s
ann: commit
advance 1s
---
ann: holds order/7=free
ann: holds seat.A1=free
ann: committed
cat: is fed seat.A1=ann

# With one disk left, no word makes up for the other two.
bob: lock order/8
wipe seat2
restart seat2
advance 2s
accept risk at seat2 intact
advance 1s
accept risk at seat2
advance 3s
bob: commit
---
bob: holds order/8=free
cat: fails (too old)
bob: rolled back (aborted)
