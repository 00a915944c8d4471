# An emptied node rejoins by itself. One on a new machine cannot tell its cluster from an earlier one that dials it.
ann: put seat/A1 ann
ann: commit
wipe seat2
restart seat2
advance 3s
wipe seat3
new machine for seat3
restart seat3
advance 3s
status seat
admit seat3
advance 3s
status seat
---
ann: committed
seat1 is a member, seat2 is a member, seat3 is not yet a member
seat1 is a member, seat2 is a member, seat3 is a member
