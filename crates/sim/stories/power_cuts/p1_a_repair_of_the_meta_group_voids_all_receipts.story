# meta3 never had seat2's cancellation.
cut seat3
advance 2s
back up seat2
kill meta3
cut seat1
heal seat3
advance 1s
wipe meta1
wipe meta2
restart meta1
restart meta2
restart meta3
advance 3s
accept risk at meta1
accept risk at meta2
advance 3s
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
