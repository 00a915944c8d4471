# Bob waits for two leases. When the seat comes, Cat cannot take it from him.
ann: lock seat/A1
bob: lock seat/A1
cat: lock seat/A1
advance 10s
ann: rollback
advance 4s
locks
---
ann: holds seat/A1=free
ann: rolled back
bob: holds seat/A1=free
seat/A1: held by bob; 1 waiting: cat
