# The second node's disk is from before the split. Its parent is current again before it replays that.
plan box
back up seat2
stall fork of box
advance 1s
bob: put box/B1 bob
bob: commit
hold replication of box
advance 1s
restore seat2
restart seat2
advance 3s
status seat
status box
---
verdict: bob rolled back (it had no record)
bob: committed
seat1 is a member, seat2 is a member, seat3 is a member
box1 is a member, box2 is not yet a member, box3 is a member
