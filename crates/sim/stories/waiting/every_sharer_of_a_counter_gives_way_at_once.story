# Three commits wait for the seat, each with a share in a counter on a higher shard. Eve need not wait for any of them.
ann: lock seat/A1
bob: put seat/A1 bob
bob: add 1 to order/sum
bob: commit
cat: put seat/A1 cat
cat: add 1 to order/sum
cat: commit
dee: put seat/A1 dee
dee: add 1 to order/sum
dee: commit
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 3 waiting: bob cat dee
order/sum: 0 reserved by bob
order/sum: 0 reserved by cat
order/sum: 0 reserved by dee

eve: lock order/sum
---
eve: holds order/sum=free
