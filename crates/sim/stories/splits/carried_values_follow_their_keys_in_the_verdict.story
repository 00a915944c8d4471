# Ann's commit has carried both values for one shard, which splits before she tells it.
ann: lock order/7
ann: lock account.ann wallet.ann
ann: put account.ann paid
ann: put wallet.ann empty
ann: stop at BeforeResolve
ann: commit
split wallet
ann: go on
locks
bob: get account.ann wallet.ann
---
ann: holds order/7=free
ann: holds account.ann=free wallet.ann=free
ann: stops
ann: committed
no locks
bob: reads account.ann=paid wallet.ann=empty
