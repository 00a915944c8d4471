# Ann has seen seat 1 free, so she cannot move past its sale.
ann: lock seat/1 order/1
ann: unlock seat/1
bob: lock seat/1 account/bob
bob: put seat/1 bob
bob: put account/bob paid
bob: commit
ann: get seat/1
ann: lock account/bob
ann: put seat/1 ann
ann: commit
---
ann: holds seat/1=free order/1=free
ann: unlocked
bob: holds seat/1=free account/bob=free
bob: committed
ann: reads seat/1=free
ann: fails (conflict) [2 times]
