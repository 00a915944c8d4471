# Ann's commit carries values for two shards, and the first splits under it. The child's number is above the second's.
ann: lock seat/A1
ann: lock account.ann wallet.ann order.7
ann: put account.ann paid
ann: put wallet.ann empty
ann: put order.7 placed
ann: stop at BeforeCommit
ann: commit
split wallet
advance 1s
ann: go on
locks
bob: get account.ann wallet.ann order.7
---
ann: holds seat/A1=free
ann: holds account.ann=free wallet.ann=free order.7=free
ann: stops
ann: committed
no locks
bob: reads account.ann=paid wallet.ann=empty order.7=placed
