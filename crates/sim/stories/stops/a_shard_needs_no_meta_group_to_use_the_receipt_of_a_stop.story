power off meta2
power off meta3
power off seat3
shut down seat2
advance 300ms
power off seat2
restart seat2
advance 3s
status seat
---
seat1 is a member, seat2 is a member, seat3 is down
