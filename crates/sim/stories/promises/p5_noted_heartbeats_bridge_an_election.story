# The shard is without a leader as Ann's last renewal runs out. Both followers note her heartbeats.
ann: lock seat/A1
kill seat1
cut seat2 from seat3
advance 5500ms
heal seat2
advance 2s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann
