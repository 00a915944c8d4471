# The box was locked at its primary, so it is no vote, and the wallet's vote was given by another shard than has it now.
ann: lock seat/A1 box.ann
ann: lock account.ann wallet.ann
split box
advance 1s
split wallet
ann: put box.ann ann
ann: put wallet.ann empty
ann: commit
bob: get box.ann wallet.ann
---
ann: holds seat/A1=free box.ann=free
ann: holds account.ann=free wallet.ann=free
ann: committed
bob: reads box.ann=ann wallet.ann=empty
