# The shard's replicas come back from checkpoints.
short logs
bob: lock account/bob
cat: begin pinned
cat: get account/cat
ann: lock order/guard
ann: put seat/1 ann
ann: commit
8 times: dan: put order/other dan; dan: commit
kill order
restart order
advance 2s
bob: lock order/guard
bob: scan seat
---
bob: holds account/bob=free
cat: reads account/cat=free
ann: holds order/guard=free
ann: committed
dan: committed [8 times]
bob: holds order/guard=free
bob: reads seat/1=ann

# No other key has become a conflict.
cat: lock order/cat
---
cat: holds order/cat=free
