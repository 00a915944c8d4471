# Bob gives up a detach that his primary has accepted, and tells the other shards that he has rolled back.
dee: put seat/left 10
dee: commit
ann: lock order/7
ann: detach 5m
bob: resume ann
bob: lock seat/A1
bob: take 3 from seat/left
hold bob's detach to order
bob: detach 5m
deliver &
bob: cancel
advance 200ms
locks
ops: abort ann
---
dee: committed
ann: holds order/7=free
ann: detached
bob: resumed
bob: holds seat/A1=free
bob: has 3 from seat/left
seat/A1: held by ann
seat/left: prewritten by ann
order/7: held by ann
ops: learns that it rolled back (aborted)

# The seat's shard hears of Eve's detach from nobody, until Fay gets there.
cat: lock order/8
cat: detach 5m
eve: resume cat
eve: lock seat/A2
eve: put seat/A2 eve
eve: take 7 from seat/left
cut seat from order account
hold eve's resolve to seat
eve: detach 5m
lose
fay: resume eve
fay: commit
advance 2s
dee: get seat/A2 seat/left
---
cat: holds order/8=free
cat: detached
eve: resumed
eve: holds seat/A2=free
eve: has 7 from seat/left
eve: detached
fay: resumed
fay: committed
dee: reads seat/A2=eve seat/left=3
