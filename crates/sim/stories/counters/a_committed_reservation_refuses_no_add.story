# Ann has committed, and the counter's shard has not heard. Nobody has reserved anything, so Bob may go below zero.
dee: put account/left 10
dee: commit
ann: lock seat/A1
ann: take 2 from account/left
hold ann's resolve to account
ann: commit
bob: add -9 to account/left
bob: commit
cat: get account/left
deliver
---
dee: committed
ann: holds seat/A1=free
ann: has 2 from account/left
ann: committed
bob: committed
cat: reads account/left=-1
