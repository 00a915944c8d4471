# First the leaders reboot in order, then the others. The third machine of each group stays dead.
power off seat3
power off meta3
advance 1s
ann: put seat/A1 ann
ann: commit
shut down seat1
shut down meta1
power off seat1
power off meta1
advance 3s
restart seat1
restart meta1
advance 2s
bob: put seat/A2 bob
bob: commit
advance 2s
shut down seat2
shut down meta2
power off seat2
power off meta2
restart seat2
restart meta2
advance 2s
cat: scan seat
advance 2s
---
ann: committed
bob: committed
cat: reads seat/A1=ann seat/A2=bob

# After a power cut that also stops the meta group, it waits.
power off seat2
power off meta2
restart meta2
restart seat2
advance 2s
status seat
---
seat1 is a member, seat2 is not yet a member, seat3 is down
