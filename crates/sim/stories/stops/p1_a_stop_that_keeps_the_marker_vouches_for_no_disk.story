# seat1 misses the start after which seat2 sells a seat with seat3. Then seat2's disk goes back to the stop.
stop seat2
advance 100ms
kill seat2
back up seat2
cut seat1
restart seat2
advance 2s
ann: put seat/A1 ann
ann: commit
advance 500ms
kill seat3
reimage seat2
heal seat1
restart seat2
advance 3s
status seat
bob: get seat/A1
restart seat3
advance 3s
---
ann: committed
seat1 is a member, seat2 is not yet a member, seat3 is down
bob: reads seat/A1=ann
