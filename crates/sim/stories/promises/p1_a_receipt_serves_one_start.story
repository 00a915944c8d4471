# After its reboot seat2 commits with seat3. It then boots on the very log that seat1 has a receipt for.
shut down seat2
power off seat2
restart seat2
advance 1s
back up seat2
cut seat1
advance 1s
ann: put seat/A1 ann
ann: commit
advance 2s
power off seat3
reimage seat2
heal seat1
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
