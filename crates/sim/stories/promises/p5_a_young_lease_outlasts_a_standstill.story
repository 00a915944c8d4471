# Ann's earlier transaction sets the time of her heartbeat, for which the next is still too young.
ann: lock seat/A2 &
advance 20ms
ann: rollback &
advance 540ms
ann: lock seat/A1 &
advance 1380ms
pause seat &
advance 3750ms
resume seat
advance 1s
locks
---
ann: holds seat/A2=free
ann: rolled back
ann: holds seat/A1=free
seat/A1: held by ann
