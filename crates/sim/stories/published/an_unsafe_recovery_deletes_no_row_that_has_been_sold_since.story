# The third disk has Ann's hold, and neither its end nor Bob's lock. His primary still has the value.
ann: lock order/7
ann: detach 1m account.ann=held
advance 1s
kill account3
advance 3s
op: abort ann
advance 100ms
bob: lock order/8
bob: lock account.ann=free
wipe account1
wipe account2
bob: put account.ann sold
bob: commit
restart account1
restart account2
restart account3
advance 3s
accept risk at account1
advance 8s
cat: get account.ann
---
ann: holds order/7=free
ann: detached
op: learns that it rolled back (aborted)
bob: holds order/8=free
bob: holds account.ann=free
bob: committed
cat: reads account.ann=sold
