# Ann scans more often than a hold remembers, so every row counts as read. Bob may still make a new order.
history 90s
cat: put order/7 open
cat: commit
ann: lock seat/A1
1030 times: ann: scan account/@
ann: scan order
ann: detach 5m
cat: delete order/7
cat: commit
bob: resume ann
bob: put order/8 paid
bob: detach 5m
---
cat: committed
ann: holds seat/A1=free
ann: reads nothing [1030 times]
ann: reads order/7=open
ann: detached
cat: committed
bob: resumed
bob: detached

# Once the deletion has been collected, nothing tells order/7 from a row that never was.
advance 3m
dee: resume bob
dee: put order/7 paid
dee: commit
dee: resume bob
dee: lock order/7
dee: put order/7 paid
dee: commit
---
dee: resumed
dee: may not write order/7 unseen
dee: resumed
dee: holds order/7=free
dee: committed
