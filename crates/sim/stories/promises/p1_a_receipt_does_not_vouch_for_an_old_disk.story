# Ann's commit is only on the dead machine, and on the disk that seat2 no longer has.
back up seat2
pause seat1
advance 1s
ann: put seat/A1 ann
ann: commit
advance 2s
power off seat3
advance 1s
resume seat1
hold entries to seat1
advance 100ms
shut down seat2
reimage seat2
lose
restart seat2
advance 3s
status seat
bob: get seat/A1
restart seat3
advance 3s
---
ann: committed
seat1 is a member, seat2 is not yet a member, seat3 is down
bob: reads seat/A1=ann
