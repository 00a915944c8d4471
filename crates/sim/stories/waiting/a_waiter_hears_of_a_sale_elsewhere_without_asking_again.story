# Cat waits for the seat. The order has no holder when it is written, and she has given it back.
ann: lock seat/A1
cat: lock account/cat
cat: lock seat/A1=free order/1=free
bob: put order/1 bob
bob: commit
---
ann: holds seat/A1=free
cat: holds account/cat=free
bob: committed
cat: order/1 is not as expected

# A write that leaves the row as she expects it changes nothing, and she goes on listening.
cat: lock seat/A1=free order/1=bob
bob: put order/1 bob
bob: commit
bob: delete order/1
bob: commit
---
bob: committed [2 times]
cat: order/1 is not as expected

# A new leader does not know that she listens, until she asks again.
cat: lock seat/A1=free order/1=free
kill order1
advance 1500ms
bob: put order/1 bob
bob: commit
---
bob: committed
cat: order/1 is not as expected
