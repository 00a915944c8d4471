# Heartbeats to a dead node wait nowhere. Ann, Bob, Cat and Dan are at different points of their intervals when all three die.
ann: begin lease:5500ms
ann: lock seat/A1
advance 250ms
bob: begin lease:5500ms
bob: lock seat/A2
advance 250ms
cat: begin lease:5500ms
cat: lock seat/A3
advance 250ms
dan: begin lease:5500ms
dan: lock seat/A4
advance 2100ms
kill seat
advance 4400ms
restart seat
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
