# The second stall begins in the grace that follows the first. Ann's heartbeats are all with seat3, which must reconnect.
ann: lock seat/A1
advance 2s
cut ann from seat1
kill seat2
pause seat1
advance 3s
resume seat1
advance 500ms
pause seat1
cut seat3 from seat1
advance 7s
resume seat1
advance 100ms
heal seat3
advance 3s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann
