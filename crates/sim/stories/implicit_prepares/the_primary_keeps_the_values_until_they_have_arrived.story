# Ann dies with her acknowledgement in hand, and the primary's replicas restart from their checkpoints.
short logs
ann: lock order/7 account.ann
ann: put account.ann paid
ann: stop at BeforeResolve
cut account from order seat
ann: commit
kill ann
5 times: cat: put order/8 a page; cat: commit
advance 2s
kill order
restart order
advance 2s
---
ann: holds order/7=free account.ann=free
ann: stops
cat: committed [5 times]

# Nobody needs to want the row.
heal account
advance 2s
locks
bob: get account.ann
---
no locks
bob: reads account.ann=paid
