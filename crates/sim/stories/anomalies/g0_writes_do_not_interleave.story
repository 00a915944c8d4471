# Two buyers write the same two rows. One of them gets both.
ann: get seat/A1
bob: get seat/A1
ann: put seat/A1 ann
bob: put seat/A1 bob
bob: put order/7 bob
ann: put order/7 ann
ann: commit &
bob: commit
advance 1s
cat: scan
---
ann: reads seat/A1=free
bob: reads seat/A1=free
ann: committed
bob: fails (conflict)
cat: reads order/7=ann seat/A1=ann
