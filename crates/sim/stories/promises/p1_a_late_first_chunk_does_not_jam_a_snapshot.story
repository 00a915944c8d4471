# seat3 restarts in the middle of a snapshot, and a late copy of the first chunk reaches it before the next one.
short logs
100 times: ann: put seat/A1 a-value-that-helps-to-fill-chunks; ann: commit
wipe seat3
copy snapshots to seat3
restart seat3 &
await seat.leader sending node 3 a snapshot
advance 2ms
kill seat3 &
advance 1ms
restart seat3 &
advance 60ms
deliver first
advance 3s
status seat
---
ann: committed [100 times]
seat1 is a member, seat2 is a member, seat3 is a member
