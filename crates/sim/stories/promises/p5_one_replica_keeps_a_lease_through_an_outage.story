# The third replica notes Ann's heartbeats for six leases, and each counts only if the one before it has.
ann: lock seat/A1
advance 2s
kill seat1
kill seat2
advance 30s
restart seat1
restart seat2
advance 3s
ann: commit
---
ann: holds seat/A1=free
ann: committed
