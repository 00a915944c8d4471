# Each release grants the seat to the next in line.
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1
dan: lock seat/A1
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 3 waiting: bob cat dan

ann: rollback
bob: rollback
cat: rollback
---
ann: rolled back
bob: holds seat/A1=free
bob: rolled back
cat: holds seat/A1=free
cat: rolled back
dan: holds seat/A1=free
