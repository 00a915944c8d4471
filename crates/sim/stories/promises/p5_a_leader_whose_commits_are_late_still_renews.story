# Ann reaches only the leader, whose renewals wait for its followers' disks. She needs fresh readings all the same.
ann: lock seat/A1
cut ann from seat2 seat3
stall seat2
stall seat3
advance 15s
resume seat2
resume seat3
advance 2s
locks
---
ann: holds seat/A1=free
seat/A1: held by ann

# This time the leader dies, and its successor's log has none of those renewals.
hold entries to seat2
stall seat3
advance 15s
kill seat3
kill seat1
heal ann
lose
resume seat3
restart seat3
advance 3s
locks
---
seat/A1: held by ann
