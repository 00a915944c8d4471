# Ann reaches only seat3. An outage follows with mixed builds, and another as the cluster gets its new format.
old builds
upgrade seat3
advance 3s
ann: lock seat/A1
cut ann from seat1 seat2
pause seat1
pause seat2
advance 8s
resume seat1
resume seat2
advance 3s
upgrade seat1
advance 3s
upgrade seat2
upgrade account
upgrade order
upgrade meta
advance 3s
pause seat1
pause seat2
advance 4s
finalize &
advance 4s
resume seat1
resume seat2
advance 8s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann
