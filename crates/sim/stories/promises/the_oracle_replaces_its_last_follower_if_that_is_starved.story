# While the other follower answers, a slow one costs nothing.
slow processor of meta2
advance 6s
status meta
---
meta1 is a member, meta2 is a member, meta3 is a member

# Once every timestamp waits for it, its replica moves.
power off meta3
advance 6s
status meta
ann: lock seat/A1
---
meta1 is a member, meta2 is not yet a member, meta3 is down
ann: holds seat/A1=free

# The group needs the slow node no more, and the one that was away catches up.
power off meta2
ann: put seat/A1 ann
ann: commit
restart meta3
advance 3s
power off meta1
advance 1s
bob: get seat/A1
---
ann: committed
bob: reads seat/A1=ann
