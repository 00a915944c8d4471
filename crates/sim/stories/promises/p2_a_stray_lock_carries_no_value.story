# Ann gives up on a seat and commits without it. Her delayed request locks it, once the shard has forgotten that.
ann: lock order/7
hold ann's lock to seat
ann: lock seat/A1
ann: cancel
let through
ann: put order/7 ann
ann: commit
bob: put seat/A1 bob
bob: commit
advance 4s
deliver
locks
---
ann: holds order/7=free
ann: committed
bob: committed
seat/A1: held by ann

# Her verdict is a commit, yet the lock is only deleted.
cat: lock seat/A1
advance 100ms
---
cat: holds seat/A1=bob
