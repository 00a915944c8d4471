# The leader has lost its link to one follower, and its own disk stops while nobody writes.
cut seat1 from seat3
advance 1s
stall seat1
advance 700ms

# Ann does not have to wait for the stall to be noticed.
ann: lock seat/A1
advance 100ms
---
ann: holds seat/A1=free
