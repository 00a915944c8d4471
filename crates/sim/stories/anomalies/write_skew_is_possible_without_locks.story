# One of two seats must stay free. Each buyer reads both and takes one, and both commit.
# Snapshot isolation allows this: lock the rows that a decision rests on.
ann: get seat/A1 seat/A2
bob: get seat/A1 seat/A2
ann: put seat/A1 ann
bob: put seat/A2 bob
ann: commit
bob: commit
cat: scan seat
---
ann: reads seat/A1=free seat/A2=free
bob: reads seat/A1=free seat/A2=free
ann: committed
bob: committed
cat: reads seat/A1=ann seat/A2=bob
