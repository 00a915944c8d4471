# The leader's reactor is well, but cannot hear Ann. It stands still, and she renews her lease with its successor.
ann: lock seat/A1
bob: lock seat/A1
advance 1s
stall sockets of seat1
advance 8s
leaders seat
resume seat1
advance 2s
locks
---
ann: holds seat/A1=free
seat: led by seat1, then seat2
seat/A1: held by ann; 1 waiting: bob
