old builds
upgrade seat account order meta
power off seat3
power off meta3
advance 1s
ann: put seat/A1 ann
ann: commit
shut down seat2
shut down meta2
power off seat2
power off meta2
downgrade seat2 meta2
restart seat2
restart meta2
advance 3s
status meta
status seat
bob: get seat/A1
---
ann: committed
meta1 is a member, meta2 is a member, meta3 is down
seat1 is a member, seat2 is a member, seat3 is down
bob: reads seat/A1=ann
