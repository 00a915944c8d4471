# Ann's value is only in the child's log when the nodes crash. Each parent replays the split, and finds its child there.
ann: lock order/7 account.ann wallet.ann
ann: put account.ann paid
ann: put wallet.ann empty
ann: stop at BeforeResolve
ann: commit
kill ann
plan wallet
stall fork of wallet
advance 12s
kill account
finish fork of wallet
restart account
advance 3s
rows wallet
---
ann: holds order/7=free account.ann=free wallet.ann=free
ann: stops
wallet: wallet.ann=empty
