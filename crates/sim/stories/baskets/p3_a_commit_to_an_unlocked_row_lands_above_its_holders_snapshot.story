# Ann's start timestamp moves while she holds the seat. Its shard hears nothing of that, and Bob's commit is already on its way.
ann: lock order/1
ann: lock seat/1
bob: lock seat/2
bob: put seat/1 bob
hold bob's commit to seat
bob: commit
cut seat from meta account order
advance 100ms
cat: put account/1 cat
cat: commit
ann: lock account/1
pause meta
pause bob
ann: unlock seat/1
deliver
advance 2500ms
resume bob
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
