# Bob is the last to reach the new leader.
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1
pause bob
kill seat.leader
advance 1s
dan: lock seat/A1
resume bob
advance 1s
locks
ann: rollback
---
ann: holds seat/A1=free
seat/A1: held by ann; 3 waiting: bob cat dan
ann: rolled back
bob: holds seat/A1=free
