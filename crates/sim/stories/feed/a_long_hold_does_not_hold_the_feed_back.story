# Ann holds a vote on the account's shard, and has prewritten a seat. Bob's commit on those shards is fed at once.
fay: follow
ann: lock order/7 account.ann
ann: put seat/A1 ann
ann: put account.ann paid
ann: stop at BeforeCommit
ann: commit
bob: put seat/A2 bob
bob: put account.bob paid
bob: commit
advance 100ms
---
ann: holds order/7=free account.ann=free
ann: stops
bob: committed
fay: is fed account.bob=paid seat/A2=bob

# She began first, and commits above what Fay has been fed.
ann: go on
advance 100ms
---
ann: committed
fay: is fed account.ann=paid seat/A1=ann
