# seat1 commits on the two others, and is killed before its own sync. A late receipt then reaches its next start.
cut seat3
advance 2s
back up seat2
copy receipts of seat2
advance 100ms
let through
hold cancellations of seat2
heal seat3
advance 1s
ann: put seat/A1 ann
stall seat1 &
ann: commit
power off seat3 &
reimage seat2 &
kill seat1
resume seat1
restart seat1
deliver first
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
