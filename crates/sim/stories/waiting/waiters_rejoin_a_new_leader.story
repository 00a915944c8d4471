# The line dies with its leader. Bob gets the seat all the same, and Cat's deadline stands.
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1 wait:3s
cut seat1 from seat2 seat3
advance 2s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann; 2 waiting: bob cat

advance 1s
ann: rollback
advance 500ms
---
cat: fails (lock timeout)
ann: rolled back
bob: holds seat/A1=free
