# She has locked neither the row that she puts nor the counters. Nobody can get in her way, and nobody waits to read them.
cat: put account/credit 10
cat: commit
ann: lock seat/A1
ann: put order/7 ann
ann: add 50 to account/merchant
ann: add -8 to account/credit
ann: detach 5m
bob: lock order/7 wait:0s
bob: lock account/merchant wait:0s
bob: take 3 from account/credit
bob: take 2 from account/credit
bob: add 1 to account/merchant
bob: commit
cat: get account/merchant account/credit
---
cat: committed
ann: holds seat/A1=free
ann: detached
bob: order/7 is locked
bob: account/merchant is locked
bob: fails (insufficient)
bob: has 2 from account/credit
bob: committed
cat: reads account/merchant=1 account/credit=8

dee: resume ann
dee: commit
eve: get order/7 account/merchant account/credit
---
dee: resumed
dee: committed
eve: reads order/7=ann account/merchant=51 account/credit=0
