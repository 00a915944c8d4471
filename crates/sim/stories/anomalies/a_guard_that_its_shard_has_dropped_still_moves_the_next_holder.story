# The shard keeps only the last few keys.
small slices
bob: lock account/bob
cat: begin pinned
cat: get account/cat
ann: lock order/guard
ann: put seat/1 ann
ann: commit
dan: lock order/1 order/2 order/3 order/4 order/5 order/6 order/7 order/8 order/9
dan: commit
advance 200ms
bob: lock order/guard
bob: scan seat
bob: rollback
cat: take 1 of order/guard
---
bob: holds account/bob=free
cat: reads account/cat=free
ann: holds order/guard=free
ann: committed
dan: holds order/1=free order/2=free order/3=free order/4=free order/5=free order/6=free order/7=free order/8=free order/9=free
dan: committed
bob: holds order/guard=free
bob: reads seat/1=ann
bob: rolled back
cat: fails (conflict)

# A commit that takes many steps to clear frees its guard with the first.
fay: lock order/guard order/a order/b order/c order/d order/e order/f
gus: lock account/gus
gus: lock order/guard
fay: put seat/2 fay
fay: commit
gus: scan seat
---
fay: holds order/guard=free order/a=free order/b=free order/c=free order/d=free order/e=free order/f=free
gus: holds account/gus=free
fay: committed
gus: holds order/guard=free
gus: reads seat/1=ann seat/2=fay
