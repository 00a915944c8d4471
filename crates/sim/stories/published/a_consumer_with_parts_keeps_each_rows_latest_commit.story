# The row is published by the seats' shard, and sold by the orders'. So the two commits are in different parts.
one: follow part 1 of 3
two: follow part 3 of 3
ann: lock order/7
ann: put seat/A1 sold
ann: detach 1m seat/A1=held
advance 200ms
---
ann: holds order/7=free
ann: detached
one: is fed seat/A1=held

bob: resume ann
bob: commit
advance 200ms
---
bob: resumed
bob: committed
two: is fed seat/A1=sold
