ann: lock order/7
bob: put account/ann bob
bob: commit
ann: put order/7 ann
ann: put account/ann ann
ann: commit
cat: get order/7 account/ann
---
ann: holds order/7=free
bob: committed
ann: fails (conflict)
cat: reads order/7=free account/ann=bob
