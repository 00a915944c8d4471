# Bob's commit lifts the order's shard above the seat's, and then the oracle goes away.
ann: lock seat/A1
ann: put seat/A1 ann
ann: detach 1m
advance 400ms
bob: lock order/7
bob: put order/7 authorised
pause meta
bob: commit
advance 2s
bob: resume ann
bob: commit
advance 2s
---
ann: holds seat/A1=free
ann: detached
bob: holds order/7=free
bob: committed
bob: resumed
bob: committed

resume meta
advance 2s
dan: follow
advance 1s
---
dan: is fed order/7=authorised
dan: is fed seat/A1=ann
