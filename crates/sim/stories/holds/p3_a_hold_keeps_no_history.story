# Ann's snapshot is collected while she is detached. Her hold still commits, and still knows that a row has been deleted.
history 1s
cat: put order/7 open
cat: commit
ann: get order/7
ann: lock seat/A1 account/ann
ann: put account/ann charged
ann: detach 5m
cat: delete order/7
cat: commit
advance 1m
dee: begin as of ann
dee: get order/7
bob: resume ann
bob: put order/7 paid
bob: commit
bob: resume ann
bob: commit
---
cat: committed
ann: reads order/7=open
ann: holds seat/A1=free account/ann=free
ann: detached
cat: committed
dee: fails (too old)
bob: resumed
bob: may not write order/7 unseen
bob: resumed
bob: committed
