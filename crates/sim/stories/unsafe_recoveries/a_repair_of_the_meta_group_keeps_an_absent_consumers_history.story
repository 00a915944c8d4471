# The good disk has Ann's bookmark from long before she was paused. Bob is her program, started again from her place, with the cluster's new name.
history 3s
own machines
ann: follow as outbox
advance 1s
kill meta3
advance 30s
ann: get order/7
ann: commit
pause ann
cat: put order/7 cat
cat: commit
wipe meta1
wipe meta2
restart meta1
restart meta2
restart meta3
advance 2s
accept risk at meta1
advance 40s
bob: follow from ann as outbox
advance 2s
---
ann: reads order/7=free
ann: committed
cat: committed
bob: is fed order/7=cat
