# The leader's disk stops as Ann's lease ends.
ann: lock seat/A1
power off ann &
bob: lock seat/A1 &
advance 4700ms
stall seat.leader &
advance 2300ms
---
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
