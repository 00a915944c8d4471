# After its snapshot seat3 gets one append, and the rest are slow to arrive. It needs no second snapshot.
short logs
kill seat3
advance 500ms
10 times: ann: put seat/A1 ann; ann: commit
restart seat3 &
await seat.leader sending node 3 a snapshot
hold entries to seat3 &
await seat3 installed a snapshot
2 times: ann: put seat/A1 ann; ann: commit
deliver first &
hold entries to seat3 &
hold snapshots to seat3
10 times: ann: put seat/A1 ann; ann: commit
status seat
---
ann: committed [22 times]
seat1 is a member, seat2 is a member, seat3 is a member
