# The parent has applied Ann's commit long ago. Only the child, whose messages are lost, still has a lock of hers.
history 3s
ann: lock order/7
ann: lock account/ann wallet/ann
ann: put account/ann paid
ann: put wallet/ann empty
ann: stop at BeforeResolve
ann: commit
kill ann
plan wallet
hold messages of wallet
advance 40s
lose
rows wallet
---
ann: holds order/7=free
ann: holds account/ann=free wallet/ann=free
ann: stops
wallet: wallet/ann=empty
