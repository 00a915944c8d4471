# Ann is acknowledged, and the seat's shard never hears of it from her.
ann: lock order/7
ann: put order/7 ann
ann: put seat/A1 ann
hold ann's resolve to seat
ann: commit
locks
---
ann: holds order/7=free
ann: committed
seat/A1: prewritten by ann

bob: get seat/A1
---
bob: reads seat/A1=ann
