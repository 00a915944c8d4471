# Bob's order has committed, and its shard has not been told.
dan: put order/1 a
dan: put order/2 b
dan: commit
bob: lock seat/A1
bob: put order/3 c
bob: stop at BeforeResolve
bob: commit
ann: reverse order limit:1
---
dan: committed
bob: holds seat/A1=free
bob: stops
ann: reads order/3=c
