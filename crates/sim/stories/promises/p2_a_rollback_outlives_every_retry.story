# A copy of Ann's first request is delayed until she has rolled back, and another buyer has too.
copy ann's lock to seat
ann: lock seat/A1
ann: rollback
bob: lock seat/A1
bob: rollback
deliver
locks
---
ann: holds seat/A1=free
ann: rolled back
bob: holds seat/A1=free
bob: rolled back
no locks
