# Ann's start timestamp moves while she holds the seat, and its shard hears nothing of that, nor of the oracle.
ann: lock order/1
ann: lock seat/1
bob: lock seat/2
cut seat from meta
advance 300ms
cat: put account/1 cat
cat: commit
ann: lock account/1
ann: unlock seat/1
bob: put seat/1 bob
bob: commit
advance 3s
ann: get seat/1
---
ann: holds order/1=free
ann: holds seat/1=free
bob: holds seat/2=free
cat: committed
ann: holds account/1=cat
ann: unlocked
bob: committed
ann: reads seat/1=free
