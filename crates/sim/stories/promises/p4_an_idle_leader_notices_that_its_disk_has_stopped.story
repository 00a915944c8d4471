# The leader has lost one follower, so every entry needs its own disk. That stops while nobody writes.
cut seat1 from seat3
advance 1s
stall seat1
advance 700ms

# Ann does not have to wait for the stall to be noticed.
ann: lock seat/A1
advance 100ms
---
ann: holds seat/A1=free
