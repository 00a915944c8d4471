ann: put order/key paid ttl:1s
ann: put order/left 5 ttl:1s
ann: commit
bob: lock order/key
bob: take 2 from order/left
advance 20s
cat: scan
---
ann: committed
bob: holds order/key=paid
bob: has 2 from order/left
cat: reads order/key=paid order/left=5

# A counter that has been changed no longer has a ttl.
bob: commit
advance 10s
dan: scan
---
bob: committed
dan: reads order/left=3
