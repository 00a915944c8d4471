# Seat3 is cut off as the leader fails, so seat2 has the longer log.
own machines
steal 60% of seat2
advance 2s
cut seat3
ann: put seat/A1 ann
ann: commit
power off seat1
heal seat3
advance 2500ms
leaders seat
---
ann: committed
seat: led by seat1, then seat2, then seat3
