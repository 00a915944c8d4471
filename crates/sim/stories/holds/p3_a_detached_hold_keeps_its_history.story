history 1s
cat: put account/price 10
cat: commit
ann: lock seat/A1
ann: detach 1m
kill ann
cat: put account/price 20
cat: commit
advance 30s
bob: resume ann
bob: get account/price
---
cat: committed
ann: holds seat/A1=free
ann: detached
cat: committed
bob: resumed
bob: reads account/price=10
