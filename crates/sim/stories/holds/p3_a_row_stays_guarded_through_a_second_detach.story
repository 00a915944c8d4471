# Ann is pinned, so she keeps no values. Bob reads one of her two rows again, and that is what counts for Dee.
ann: begin pinned
ann: get order/7 order/8
ann: lock seat/A1
ann: detach 1m
cat: put order/7 cancelled
cat: put order/8 cancelled
cat: put order/9 cancelled
cat: commit
bob: resume ann
bob: get order/8
bob: detach 1m
dee: resume bob
dee: put order/7 paid
dee: commit
dee: resume bob
dee: put order/8 paid
dee: put order/9 paid
dee: commit
---
ann: reads order/7=free order/8=free
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: reads order/8=cancelled
bob: detached
dee: resumed
dee: may not write order/7 unseen
dee: resumed
dee: committed
