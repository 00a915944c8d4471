# seat2 rejoins by both reports. The boot has ended its bond, so it cancels nothing before it commits with seat3.
cut seat3
advance 2s
power off seat2
heal seat3
restart seat2
advance 1200ms
back up seat2
cut seat1
advance 1s
ann: put seat/A1 ann
ann: commit
advance 1s
power off seat3
reimage seat2
heal seat1
restart seat2
advance 2s
status seat
bob: get seat/A1
restart seat3
advance 3s
---
ann: committed
seat1 is a member, seat2 is not yet a member, seat3 is down
bob: reads seat/A1=ann
