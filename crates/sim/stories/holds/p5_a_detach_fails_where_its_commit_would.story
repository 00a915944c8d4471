# The card has not been charged yet, and she still has her seat.
bob: lock order/7
ann: lock seat/A1
ann: put order/7 ann
ann: detach 5m wait:1s
advance 2s
bob: rollback
ann: detach 5m
cat: resume ann
cat: commit
---
bob: holds order/7=free
ann: holds seat/A1=free
ann: fails (lock timeout)
bob: rolled back
ann: detached
cat: resumed
cat: committed
