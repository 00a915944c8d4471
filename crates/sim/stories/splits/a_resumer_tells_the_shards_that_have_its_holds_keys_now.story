# The hold was saved with the parent as its only other shard. The child cannot ask about it.
ann: lock order/7
ann: lock box/B1
ann: detach 1m
plan box
hold messages of box
advance 1s
bob: get box/B2
bob: resume ann
bob: rollback
locks
---
ann: holds order/7=free
ann: holds box/B1=free
ann: detached
bob: reads box/B2=free
bob: resumed
bob: rolled back
no locks
