# Bob waits for one seat, and wants another free. A load takes that one, so he need not wait for Ann.
ann: lock seat/A1
bob: lock seat/A1 seat/A2=free
restore: load seat/A2=saved
---
ann: holds seat/A1=free
bob: seat/A2 is not as expected
restore: committed
