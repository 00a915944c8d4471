# seat2 rejoins by the operator's word. Neither seat1 nor the meta group hears of that start.
cut seat3
advance 2s
back up seat2
power off seat2
hold boots of seat2
cut seat1
heal seat3
restart seat2
advance 1s
accept risk at seat2 intact
advance 2s
ann: put seat/A1 ann
ann: commit
advance 1s
kill seat3
reimage seat2
lose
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
