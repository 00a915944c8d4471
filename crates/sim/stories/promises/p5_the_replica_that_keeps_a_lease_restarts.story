# The third replica loses its notes. Ann's next heartbeats say what it had answered.
ann: lock seat/A1
advance 2s
kill seat1
kill seat2
advance 20s
kill seat3
restart seat3
advance 10s
restart seat1
restart seat2
advance 3s
ann: commit
---
ann: holds seat/A1=free
ann: committed
