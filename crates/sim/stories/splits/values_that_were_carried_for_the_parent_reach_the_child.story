# Ann commits with both votes and dies. The child asks her primary, which has the wallet's value under the parent.
ann: lock order/7 account.ann wallet.ann
ann: put account.ann paid
ann: put wallet.ann empty
ann: stop at BeforeResolve
ann: commit
kill ann
split wallet
rows wallet
rows account
---
ann: holds order/7=free account.ann=free wallet.ann=free
ann: stops
wallet: wallet.ann=empty
account: account.ann=paid
