# The child's messages are lost, while its parent applies Ann's verdict and tells her primary so.
ann: lock order/7 account.ann wallet.ann
ann: put account.ann paid
ann: put wallet.ann empty
ann: stop at BeforeResolve
ann: commit
kill ann
plan wallet
hold messages of wallet
advance 12s
lose
rows wallet
---
ann: holds order/7=free account.ann=free wallet.ann=free
ann: stops
wallet: wallet.ann=empty
