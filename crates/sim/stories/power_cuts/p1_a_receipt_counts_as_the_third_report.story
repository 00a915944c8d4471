# seat2 lacks Ann's commit. Only the receipt tells seat1's old disk of it.
back up seat1
hold entries to seat2
ann: put seat/A1 ann
ann: commit
advance 1s
power off seat3
advance 1500ms
reimage seat1
lose
restart seat1
advance 2s
status seat
bob: get seat/A1
restart seat3
advance 3s
---
ann: committed
seat1 is not yet a member, seat2 is a member, seat3 is down
bob: reads seat/A1=ann
