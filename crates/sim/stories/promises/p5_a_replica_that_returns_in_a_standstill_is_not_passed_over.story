# seat3 has long been silent when the others stop. It comes back meanwhile, and alone has Ann's heartbeats.
ann: lock seat/A1
kill seat3
advance 4s
cut seat3 from seat1 seat2
pause seat1
pause seat2
cut ann from seat1 seat2
restart seat3
advance 9s
resume seat1
resume seat2
advance 900ms
heal seat3
advance 2s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann
