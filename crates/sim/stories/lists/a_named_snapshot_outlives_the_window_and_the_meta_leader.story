# Ann names her snapshot and goes. Cat's has no name.
history 2s
bob: put order/1 paid
bob: put order/2 paid
bob: commit
ann: get order/1
ann: keep midnight for:2m
ann: rollback
bob: put order/1 refunded
bob: commit
cat: get order/1
cat: rollback
bob: delete order/2
bob: commit
kill meta.leader
advance 40s
dan: open midnight
dan: scan order
dan: rollback
eve: begin as of cat
eve: get order/1
---
bob: committed
ann: reads order/1=paid
ann: hears Done
ann: rolled back
bob: committed
cat: reads order/1=refunded
cat: rolled back
bob: committed
dan: reads order/1=paid order/2=paid
dan: rolled back
eve: fails (too old)

# What has gone cannot be named, although Eve has pinned it by now.
advance 5s
eve: keep late
---
eve: hears TooOld

advance 80s
dan: open midnight
---
dan: fails (invalid)
