# Nothing happens on the seat's shard while Ann pays. Cat's snapshot is from before both commits.
ann: lock seat/A1
ann: put seat/A1 ann
advance 300ms
cat: get order/7
advance 300ms
bob: put order/7 authorised
bob: commit
ann: commit
cat: get seat/A1
dan: follow
advance 1s
---
ann: holds seat/A1=free
cat: reads order/7=free
bob: committed
ann: committed
cat: reads seat/A1=free
dan: is fed order/7=authorised
dan: is fed seat/A1=ann
