ann: put seat/A1 ann
ann: commit
shut down seat2
power off seat2
wipe seat3
restart seat3
restart seat2
advance 4s
status seat
bob: get seat/A1
---
ann: committed
seat1 is a member, seat2 is a member, seat3 is a member
bob: reads seat/A1=ann
