# The same figures as in plain_holds_and_checkouts_send_and_log_nothing_more.
instant disks
old builds
ann: lock order/7 seat/A1
count entries at seat
measure under 13 ann: detach 1m
count entries at seat under 3
bob: resume ann
bob: put seat/A1 sold
count entries at seat
measure under 5 bob: commit
count entries at seat under 2
cat: lock order/9 seat/C1
cat: put seat/C1 sold
count entries at seat
measure under 5 cat: commit
count entries at seat under 2
---
ann: holds order/7=free seat/A1=free
ann: detached
4 round trips, 6 messages, and under 13 between nodes
seat: under 3 entries
bob: resumed
bob: committed
2 round trips, 3 messages, and under 5 between nodes
seat: under 2 entries
cat: holds order/9=free seat/C1=free
cat: committed
2 round trips, 3 messages, and under 5 between nodes
seat: under 2 entries
