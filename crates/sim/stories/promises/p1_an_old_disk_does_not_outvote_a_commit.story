# Ann's commit is on seat1 and seat2. Then seat1 dies, and seat2 comes back with yesterday's disk.
back up seat2
cut seat3
ann: put seat/A1 ann
ann: commit
kill seat1
restore seat2
restart seat2
heal seat3
---
ann: committed

# The two that are left would make a majority that never heard of it. They wait instead.
bob: get seat/A1
advance 3s
status seat
---
seat1 is down, seat2 is not yet a member, seat3 is a member

# A second restart does not make the disk look current.
kill seat2
restart seat2
advance 3s
status seat
---
seat1 is down, seat2 is not yet a member, seat3 is a member

restart seat1
advance 2s
status seat
---
bob: reads seat/A1=ann
seat1 is a member, seat2 is a member, seat3 is a member
