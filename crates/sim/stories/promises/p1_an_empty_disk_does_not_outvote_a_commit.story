# Ann's commit is on seat1 and seat2. Then seat1 dies, and seat2 comes back with a new disk.
cut seat3
ann: put seat/A1 ann
ann: commit
kill seat1
wipe seat2
restart seat2
heal seat3
bob: get seat/A1
advance 5s
status seat
---
ann: committed
seat1 is down, seat2 is not yet a member, seat3 is a member

restart seat1
advance 3s
status seat
---
bob: reads seat/A1=ann
seat1 is a member, seat2 is a member, seat3 is a member
