# A plain detach, and then one that publishes the keys that it holds. An idle shard first asks for a timestamp.
instant disks
ann: lock order/7 seat/A1
count entries at seat
measure under 13 ann: detach 1m
count entries at seat under 4
bob: lock order/8 seat/B1
count entries at seat
measure under 13 bob: detach 1m seat/B1=bob order/8=B1
count entries at seat under 4
measure under 9 cat: find order/8
---
ann: holds order/7=free seat/A1=free
ann: detached
4 round trips, 6 messages, and under 13 between nodes
seat: under 4 entries
bob: holds order/8=free seat/B1=free
bob: detached
5 round trips, 6 messages, and under 13 between nodes
seat: under 4 entries
cat: finds B1, 60 s left
4 round trips, 4 messages, and under 9 between nodes

op: abort ann
op: abort bob
advance 200ms
---
op: learns that it rolled back (aborted) [2 times]
