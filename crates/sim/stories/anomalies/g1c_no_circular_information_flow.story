# Each writes one row and reads the other's. Neither sees the other.
ann: lock seat/A1
bob: lock order/7
ann: put seat/A1 ann
bob: put order/7 bob
ann: get order/7
bob: get seat/A1
ann: commit
bob: commit
---
ann: holds seat/A1=free
bob: holds order/7=free
ann: reads order/7=free
bob: reads seat/A1=free
ann: committed
bob: committed
