# The meta leader stops. Bob's shard still has a recent timestamp, and Ann's has none.
ann: lock seat/A1
advance 400ms
bob: lock order/7
bob: put order/7 authorised
pause meta.leader &
bob: commit &
advance 100ms
ann: detach 1m seat/A1=held
advance 2s
dan: follow
advance 1s
op: abort ann
advance 200ms
---
ann: holds seat/A1=free
bob: holds order/7=free
bob: committed
ann: detached
dan: is fed order/7=authorised
dan: is fed seat/A1=held
dan: is fed seat/A1=free
op: learns that it rolled back (aborted)
