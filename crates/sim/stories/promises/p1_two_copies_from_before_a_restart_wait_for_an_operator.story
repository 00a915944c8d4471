# Two machines are imaged, and their nodes restart later. Neither image has a marker, but seat3 knows of those starts.
back up seat
kill seat1
kill seat2
restart seat1
restart seat2
advance 2s
cut seat3
ann: put seat/A1 ann
ann: commit
reimage seat1
reimage seat2
restart seat1
restart seat2
heal seat3
bob: get seat/A1
advance 15s
status seat
---
ann: committed
bob: fails (unavailable)
seat1 is not yet a member, seat2 is not yet a member, seat3 is a member
