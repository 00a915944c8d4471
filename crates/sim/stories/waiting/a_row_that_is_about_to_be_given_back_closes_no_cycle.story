# Bob waits for Ann's seat, and has the order. She asks for that, and he is slow to give it back. Neither fails.
ann: lock seat/A1
bob: lock seat/A1 order/7
hold bob's release to order
ann: lock order/7
advance 1200ms
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 1 waiting: bob
order/7: held by bob; 1 waiting: ann

deliver
ann: rollback
---
ann: holds order/7=free
ann: rolled back
bob: holds seat/A1=free order/7=free
