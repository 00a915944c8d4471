# seat2 has promised only to ignore seat3. It commits with the replica that replaces that one.
dead after 3s
add spare
power off seat3
advance 1500ms
back up seat2
hold cancellations of seat2
advance 7s
cut seat1
advance 1s
ann: put seat/A1 ann
ann: commit
advance 1s
kill spare1
reimage seat2
lose
heal seat1
restart seat2
advance 2s
bob: get seat/A1
advance 1s
restart spare1
advance 3s
---
ann: committed
bob: reads seat/A1=ann
