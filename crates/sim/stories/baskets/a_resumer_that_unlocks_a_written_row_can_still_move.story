# The hold has not saved the value that Ann replaced.
bob: put seat/1 old
bob: commit
ann: lock seat/1 seat/2
ann: put seat/1 ann
ann: detach 5m
web: resume ann
web: unlock seat/1
bob: put order/1 bob
bob: commit
web: lock order/1
web: get seat/1
---
bob: committed
ann: holds seat/1=old seat/2=free
ann: detached
web: resumed
web: unlocked
bob: committed
web: holds order/1=bob
web: reads seat/1=old
