# All that the child has granted Ann is a vote. Her other lock there came from the parent, and is none.
ann: lock order/7
ann: lock wallet/ann
split wallet
ann: lock wallet.ann
ann: put wallet/ann one
ann: put wallet.ann two
ann: commit
bob: get wallet/ann wallet.ann
---
ann: holds order/7=free
ann: holds wallet/ann=free
ann: holds wallet.ann=free
ann: committed
bob: reads wallet/ann=one wallet.ann=two
