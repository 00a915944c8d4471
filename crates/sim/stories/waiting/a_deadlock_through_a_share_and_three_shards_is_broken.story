bob: put account/left 5
bob: commit
ann: take 1 from account/left
bob: lock seat/A1 account/left order/7
cat: lock order/8
cat: lock seat/A1
ann: lock order/8
---
bob: committed
ann: has 1 from account/left
cat: holds order/8=free
cat: fails (deadlock)
