# The third replica misses Bob's commit. The first is then rebuilt and leads, so only the second has that entry.
ann: put seat/A1 ann
ann: commit
advance 100ms
hold entries to seat3
bob: lock seat/A1
bob: put seat/A1 bob
bob: commit
wipe seat1
restart seat1
advance 3s
kill seat3
lose
kill seat2
advance 100ms
restart seat2
advance 2s
---
ann: committed
bob: holds seat/A1=ann
bob: committed

damage seat/A1 on seat1
damage seat/A1 on seat2
restart seat3
advance 3s
cat: get seat/A1
---
cat: reads seat/A1=bob
