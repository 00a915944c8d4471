# Ann's commit was only on two disks. One comes back empty, and the other from an image of its machine.
back up seat2
cut seat3
ann: put seat/A1 ann
ann: commit
wipe seat1
reimage seat2
restart seat2
restart seat1
heal seat3
bob: get seat/A1
advance 15s
status seat
---
ann: committed
bob: fails (unavailable)
seat1 is not yet a member, seat2 is not yet a member, seat3 is a member
