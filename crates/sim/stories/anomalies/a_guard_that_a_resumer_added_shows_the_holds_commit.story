# The guard's shard hears that the hold has committed before it hears that Bob left the guard to it.
ann: lock order/1
ann: detach 5m
bob: resume ann
bob: lock account/guard
bob: put order/1 ticket
cut account from order seat
hold bob's resolve to account
bob: detach 5m
dan: get seat/price
cat: resume bob
cat: commit
deliver
dan: lock account/guard
dan: scan order
---
ann: holds order/1=free
ann: detached
bob: resumed
bob: holds account/guard=free
bob: detached
dan: reads seat/price=free
cat: resumed
cat: committed
dan: holds account/guard=free
dan: reads order/1=ticket
