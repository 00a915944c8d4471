# Ann has sent nothing to the child, which has her box. Nobody waits there, so only her word frees it at once.
ann: lock seat/A1 box/B1
split box
ann: rollback
locks
---
ann: holds seat/A1=free box/B1=free
ann: rolled back
no locks
