# Ann's commit was only on the two disks that are lost. The shard never pretends that the seat is free.
cut seat3
ann: put seat/A1 ann
ann: commit
wipe seat1
wipe seat2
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
