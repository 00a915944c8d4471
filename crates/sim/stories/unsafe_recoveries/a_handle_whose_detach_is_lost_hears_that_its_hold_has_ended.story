# The third disk has Ann's detach, and not Bob's. His webhook must refund, and has no later handle to try.
ann: lock seat/A1
ann: detach 5m
advance 1s
kill seat3
advance 3s
bob: resume ann
bob: lock seat/A2
bob: detach 5m
wipe seat1
wipe seat2
restart seat1
restart seat2
restart seat3
advance 3s
accept risk at seat1
advance 8s
cat: resume bob
---
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: holds seat/A2=free
bob: detached
cat: rolled back (aborted)
