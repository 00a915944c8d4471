# Ann reaches only the leader, whose entries do not arrive. It dies just after it has answered her, and she finds a follower.
ann: lock seat/A1
advance 2s
cut ann from seat2 seat3
hold entries to seat2
hold entries to seat3
advance 5s
power off seat1
lose
advance 700ms
heal ann
advance 3s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann
