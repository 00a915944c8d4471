# Every call goes through its reactor's queue, and waits for up to 20 ms while its rows are read.
cold rows
ann: lock seat/A1
advance 100ms
6 fans: lock seat/A1 &
advance 300ms
locks
ann: rollback
advance 200ms
---
ann: holds seat/A1=free
seat/A1: held by ann; 6 waiting: fans
ann: rolled back
fans: holds seat/A1=free

# A buyer who dies while her call is with the disk takes no place in the seat's queue.
bob: lock seat/B1
advance 100ms
cy: lock seat/B1 &
advance 2ms
kill cy
dee: lock seat/B1
advance 100ms
bob: rollback
advance 100ms
---
bob: holds seat/B1=free
bob: rolled back
dee: holds seat/B1=free
