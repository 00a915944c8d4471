# It takes no message, so it does not matter that the meta group and both primaries are out of reach.
ann: lock order/1
bob: lock order/2
ann: lock seat/A1
bob: lock seat/A2
cut seat from meta order
ann: lock seat/A2
bob: lock seat/A1 &
advance 5ms
---
ann: holds order/1=free
bob: holds order/2=free
ann: holds seat/A1=free
bob: holds seat/A2=free
bob: fails (deadlock)
