# Bob's commit fails after its prewrite. The seats' shard hears neither of that, nor of Cat's unlock, before her sale.
ann: lock order/7
ann: lock seat/A1=free
ann: put seat/A1 sold
ann: detach 1m seat/A1=held
advance 1s
bob: resume ann attempt:1
bob: stop at BeforeCommit
bob: commit
cat: resume ann attempt:2
hold cat's release to seat
cat: unlock seat/A1
cat: cancel
cat: commit
advance 3s
lose
rows seat
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
bob: resumed
bob: stops
cat: resumed
cat: committed
seat: nothing
no locks
