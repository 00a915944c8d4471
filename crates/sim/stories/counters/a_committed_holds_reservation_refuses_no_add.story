# The hold has committed, and the counter's shard has not heard. Nobody has reserved anything, so Cat may go below zero.
dee: put account/left 10
dee: commit
ann: lock order/7
ann: take 2 from account/left
ann: detach 5m
bob: resume ann
hold bob's resolve to account
bob: commit
cat: add -9 to account/left
cat: commit
dee: get account/left
deliver
---
dee: committed
ann: holds order/7=free
ann: has 2 from account/left
ann: detached
bob: resumed
bob: committed
cat: committed
dee: reads account/left=-1
