# Ann's heartbeats are all with seat3, and after so long an outage they are many, or its connections have to be made anew.
ann: lock seat/A1
advance 2s
cut ann from seat1 seat2
pause seat1
pause seat2
advance 15s
cut seat3 from seat1 seat2
resume seat1
resume seat2
advance 500ms
heal seat3
advance 2s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann

# The same for a new leader. At first seat3 hears it, but what it sends is lost.
kill seat1
kill seat2
advance 15s
mute seat3 from seat1 seat2
restart seat1
restart seat2
advance 1s
heal seat3
advance 2s
locks
---
seat/A1: held by ann
