# Bob has counted before he locks. Cat is pinned.
ann: lock order/guard
bob: scan seat
cat: begin pinned
cat: get account/cat
dan: scan seat
ann: put seat/1 ann
ann: commit
bob: lock order/guard
cat: lock order/guard
---
ann: holds order/guard=free
bob: reads nothing
cat: reads account/cat=free
dan: reads nothing
ann: committed
bob: fails (conflict)
cat: fails (conflict)

# Keys that nobody has held are theirs as before.
bob: lock order/bob
cat: take 1 of order/guard order/cat
---
bob: holds order/bob=free
cat: holds order/cat=free

# A commit reads nothing more, so it may write a key that it has waited for.
eve: lock order/guard
dan: put order/guard dan
dan: commit
eve: put seat/2 eve
eve: commit
---
eve: holds order/guard=free
dan: committed
eve: committed
