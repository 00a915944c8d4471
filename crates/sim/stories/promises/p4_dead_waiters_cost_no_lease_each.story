# Eight buyers of one coordinator stand in line before Bob, and it dies.
ann: lock seat/A1
8 fans: lock seat/A1
bob: lock seat/A1
power off fans
ann: rollback
advance 6900ms
---
ann: holds seat/A1=free
ann: rolled back
verdict: fans rolled back (lease expired) [8 times]
bob: holds seat/A1=free
