# The leader has only just died, so seat2 still follows it when its own machine shuts down.
ann: put seat/A1 ann
ann: commit
power off seat1
shut down seat2
advance 150ms
power off seat2
restart seat2
advance 3s
status seat
bob: get seat/A1
advance 1s
---
ann: committed
seat1 is down, seat2 is a member, seat3 is a member
bob: reads seat/A1=ann
