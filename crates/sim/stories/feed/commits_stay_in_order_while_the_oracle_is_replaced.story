# The meta leader stops. Bob's shard still has a recent timestamp, and Ann's asks in vain for Cat's sake.
ann: lock seat/A1
ann: put seat/A1 ann
advance 400ms
bob: lock order/7
bob: put order/7 authorised
pause meta.leader &
bob: commit &
cat: lock seat/A2 &
advance 220ms
---
ann: holds seat/A1=free
bob: holds order/7=free
bob: committed

# Her commit waits for the election.
ann: commit
---

advance 1s
dan: follow
advance 1s
---
ann: committed
cat: holds seat/A2=free
dan: is fed order/7=authorised
dan: is fed seat/A1=ann
