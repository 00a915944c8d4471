ann: lock seat/A1
bob: lock seat/A1
ops: abort bob
ann: rollback
bob: put seat/A1 bob
bob: commit
locks
---
ann: holds seat/A1=free
bob: rolled back (aborted)
ops: learns that it rolled back (aborted)
ann: rolled back
bob: rolled back (aborted)
no locks
