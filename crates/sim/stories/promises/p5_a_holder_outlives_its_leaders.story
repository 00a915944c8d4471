# Ann holds a seat through six leases and twelve leaders, while Bob waits.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
6 times: kill order.leader; advance 1s; restart order.leader; advance 1500ms; kill seat.leader; advance 1s; restart seat.leader; advance 1500ms
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
seat/A1: held by ann; 1 waiting: bob
order/7: held by ann

ann: put seat/A1 ann
ann: commit
---
ann: committed
bob: holds seat/A1=ann
