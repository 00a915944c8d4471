ann: lock seat/A1
ann: put seat/A1 ann
ann: token
ann: commit
advance 100ms
damage records of seat on seat1
damage records of seat on seat2
bob: outcome ann
dan: follow
advance 1s
---
ann: holds seat/A1=free
ann: committed
bob: learns that it committed
dan: is fed seat/A1=ann
