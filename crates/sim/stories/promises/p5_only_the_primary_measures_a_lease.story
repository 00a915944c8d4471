# Ann's lock on the seat is older than her lease, which is renewed elsewhere. Bob is refused at once.
ann: lock order/7
ann: lock seat/A1
advance 12s
bob: lock seat/A1 wait:0s
---
ann: holds order/7=free
ann: holds seat/A1=free
bob: seat/A1 is locked
