# Seat 2 is sold and seat 5 is held. Cat's first call makes her connections.
instant disks
ann: put seat/2 ann
ann: commit
bob: lock seat/5
cat: lock seat/0
cat: rollback
measure under 12 cat: first of seat/1=free seat/2=free or seat/2=free seat/3=free or seat/4=free seat/5=free or seat/6=free seat/7=free or seat/7=free seat/8=free
locks
---
ann: committed
bob: holds seat/5=free
cat: holds seat/0=free
cat: rolled back
cat: holds group 3: seat/6=free seat/7=free
2 round trips, 2 messages, and under 12 between nodes
seat/5: held by bob
seat/6: held by cat
seat/7: held by cat

# Her own seats are not free either. Nothing is kept of a group that is passed over.
cat: first of seat/7 seat/8 or seat/4 seat/5
cat: first of seat/7 seat/8 or seat/2=bob seat/3 or seat/3 seat/2=ann
locks
---
cat: finds no group free
cat: holds group 2: seat/3=free seat/2=ann
seat/2: held by cat
seat/3: held by cat
seat/5: held by bob
seat/6: held by cat
seat/7: held by cat

# The sold seat may be the last that its shard looks at.
dan: first of seat/9=ann seat/10=free or seat/11 seat/12
---
dan: holds group 1: seat/11=free seat/12=free

# A refused call leaves the transaction as it was.
cat: first of seat/9 seat/9
cat: first of seat/9 or
cat: commit
---
cat: fails (invalid) [2 times]
cat: committed
