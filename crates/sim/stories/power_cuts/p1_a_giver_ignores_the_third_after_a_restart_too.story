# seat1 misses the restart, so it still shows the receipt after the boot.
cut seat3
advance 2s
back up seat2
hold cancellations of seat2
cut seat1
kill seat2
restart seat2
heal seat3
advance 1s
ann: put seat/A1 ann
ann: commit
advance 1s
power off seat3
reimage seat2
lose
heal seat1
restart seat2
advance 3s
bob: get seat/A1
advance 1s
---
ann: committed
bob: reads seat/A1=ann
