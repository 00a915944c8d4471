ann: get account/price
ann: lock seat/A1
ann: detach 30s
cat: put account/price 20
cat: put order/count 1
cat: commit
bob: resume ann
bob: get account/price
bob: lock order/count
---
ann: reads account/price=free
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: reads account/price=free
bob: fails (conflict)
