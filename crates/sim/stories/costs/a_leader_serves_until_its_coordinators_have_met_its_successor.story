shuffled coordinators
ann: lock seat/A1
stop seat1 &
advance 40ms
leaders seat
---
ann: holds seat/A1=free
seat: led by seat1

advance 100ms
ann: put seat/A1 ann
ann: commit
leaders seat
---
ann: committed
seat: led by seat1, then seat2
