# The notes are lost as the logged leases end. The next heartbeats, which say what was noted, come at different times.
ann: lock seat/A1
advance 200ms
bob: lock seat/A2
advance 200ms
cat: lock seat/A3
advance 200ms
dan: lock seat/A4
advance 2s
kill seat1
kill seat2
advance 4500ms
kill seat3
restart seat3
restart seat1
restart seat2
advance 5s
locks
---
ann: holds seat/A1=free
bob: holds seat/A2=free
cat: holds seat/A3=free
dan: holds seat/A4=free
seat/A1: held by ann
seat/A2: held by bob
seat/A3: held by cat
seat/A4: held by dan
