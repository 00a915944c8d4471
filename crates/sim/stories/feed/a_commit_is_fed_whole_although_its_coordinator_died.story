# Only the primary knows of the commit. The feed does not wait for the lease to bring it to the other shards.
ann: lock order/7 account.ann
ann: put order/7 ann
ann: put account.ann paid
ann: put seat/A1 ann
ann: stop at BeforeResolve
ann: commit
kill ann
fay: follow
advance 100ms
---
ann: holds order/7=free account.ann=free
ann: stops
fay: is fed account.ann=paid order/7=ann seat/A1=ann
