# seat3 misses more than the log keeps. The fans' records make its snapshot longer than one window of chunks.
short logs
kill seat3
advance 500ms
3000 fans: lock seat/A1
advance 500ms
---
fans: holds seat/A1=free

# It restarts halfway through, and a late copy of the first chunk reaches it before the next one.
copy snapshots to seat3
restart seat3 &
await seat.leader sending node 3 a snapshot
advance 1700us
kill seat3 &
advance 10ms
restart seat3 &
deliver first
advance 3s
status seat
---
seat1 is a member, seat2 is a member, seat3 is a member
