# A power cut costs seat1 its disk. Nothing shows that seat2's is current, so the shard waits.
cut seat3
ann: put seat/A1 ann
ann: commit
wipe seat1
power off seat2
restart seat1
restart seat2
heal seat3
advance 2s
status seat
---
ann: committed
seat1 is not yet a member, seat2 is not yet a member, seat3 is a member

# The best log that is left has the commit.
accept risk at seat1
advance 2s
bob: get seat/A1
status seat
---
bob: reads seat/A1=ann
seat1 is a member, seat2 is a member, seat3 is a member
