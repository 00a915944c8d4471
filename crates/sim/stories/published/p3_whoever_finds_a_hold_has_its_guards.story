# Ann has read order/7 and the accounts, and nothing else. Order/7 is then deleted, and that is collected.
history 1s
cat: put order/7 open
cat: commit
ann: get order/7
ann: scan account
ann: lock seat/A1
ann: detach 5m seat/A1=ann
cat: delete order/7
cat: put account/ann closed
cat: put order/8 pending
cat: commit
advance 1m
bob: find seat/A1
bob: resume bob
bob: put order/7 paid
bob: commit
bob: resume bob
bob: put account/ann charged
bob: commit
---
cat: committed
ann: reads order/7=open
ann: reads nothing
ann: holds seat/A1=free
ann: detached
cat: committed
bob: finds ann, 240 s left
bob: resumed
bob: may not write order/7 unseen
bob: resumed
bob: may not write account/ann unseen

bob: resume bob
bob: put order/8 paid
bob: put order/9 paid
bob: put account/bob new
bob: commit
---
bob: resumed
bob: committed
