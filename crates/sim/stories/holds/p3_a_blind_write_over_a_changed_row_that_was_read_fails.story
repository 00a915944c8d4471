ann: get order/7 order/8
ann: scan account
ann: lock seat/A1
ann: detach 1m
cat: put order/7 cancelled
cat: put account/ann closed
cat: commit
bob: resume ann
bob: put order/7 paid
bob: commit
---
ann: reads order/7=free order/8=free
ann: reads nothing
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: may not write order/7 unseen

# A gap in a scan was read too. A lock that follows the write shows Bob nothing, and a detach is no way round.
bob: resume ann
bob: put account/ann charged
bob: lock account/ann
bob: detach 1m
bob: give back
---
bob: resumed
bob: may not write account/ann unseen [2 times]
bob: gave it back

# Once he has seen them they are his to write, and so is a row that has not changed.
bob: resume ann
bob: get order/7
bob: lock account/ann
bob: put order/7 paid
bob: put account/ann charged
bob: put order/8 paid
bob: commit
---
bob: resumed
bob: reads order/7=cancelled
bob: holds account/ann=closed
bob: committed
