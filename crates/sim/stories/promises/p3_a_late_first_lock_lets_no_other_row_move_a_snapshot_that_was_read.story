# A later leader gives Ann's record a new timestamp. Her lock of an unchanged row must not take that on.
copy ann's lock to seat
ann: lock seat/A1
let through
ann: get seat/A2
bob: put seat/A2 bob
bob: commit
reset seat1
advance 2s
leaders seat
deliver first
ann: lock seat/A3
ann: lock seat/A2
---
ann: holds seat/A1=free
ann: reads seat/A2=free
bob: committed
seat: led by seat1, then seat2, then seat1
ann: holds seat/A3=free
ann: fails (conflict)
