ann: get account/price
ann: lock seat/A1
ann: detach 30s
cat: put account/price 20
cat: put order/count 1
cat: commit
bob: resume ann
bob: lock order/count
bob: get account/price
---
ann: reads account/price=free
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: fails (conflict)
bob: reads account/price=free
