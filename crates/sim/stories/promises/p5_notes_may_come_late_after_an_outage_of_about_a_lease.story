# When seat1 and seat2 are back, Ann's lease is barely overdue in their logs. Her heartbeats lie with seat3, which must reconnect.
ann: lock seat/A1
advance 2s
cut ann from seat1 seat2
cut seat3 from seat1 seat2
cut seat1 from seat2
advance 5s
heal seat1
advance 1200ms
heal seat3
advance 2s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann

# The same if they have restarted.
kill seat1
kill seat2
advance 4500ms
cut seat3 from seat1 seat2
restart seat1
restart seat2
advance 1200ms
heal seat3
advance 2s
locks
---
seat/A1: held by ann
