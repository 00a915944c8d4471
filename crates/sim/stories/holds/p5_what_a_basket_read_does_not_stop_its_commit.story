ann: scan seat
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 1m
cat: put seat/A2 cat
cat: put account/payment pending
cat: put order/count 1
cat: commit
bob: resume ann
bob: lock order/count
bob: put account/payment paid
bob: commit
---
ann: reads nothing
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: holds order/count=1
bob: committed
