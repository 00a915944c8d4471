power off seat3
power off meta3
advance 1s
shut down seat2
shut down meta2
advance 800ms
power off seat2
power off meta2
restart seat2
restart meta2
advance 2s
status meta
status seat
---
meta1 is a member, meta2 is a member, meta3 is down
seat1 is a member, seat2 is a member, seat3 is down
