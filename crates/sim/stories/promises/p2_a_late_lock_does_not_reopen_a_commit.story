# Ann commits, and dies before she tells the seat's shard. A copy of her first request arrives.
copy ann's lock to order
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
ann: stop at BeforeResolve
ann: commit
deliver
kill ann
locks
---
ann: holds order/7=free
ann: stops
seat/A1: prewritten by ann

# It opened no lease that could expire, so the seat is rolled forward.
advance 7s
locks
bob: scan
---
no locks
bob: reads order/7=ann seat/A1=ann
