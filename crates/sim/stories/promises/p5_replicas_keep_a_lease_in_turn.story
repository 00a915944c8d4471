# Ann always reaches a replica, but no two run together for long, and the first takes its notes with it.
ann: lock seat/A1
advance 2s
kill seat1
kill seat2
advance 20s
kill seat3
restart seat1
advance 20s
restart seat2
advance 3s
ann: commit
---
ann: holds seat/A1=free
ann: committed
