# seat3 missed more than the leader's log keeps. Until its snapshot has come, losing another replica stops the shard.
short logs
kill seat3
advance 500ms
10 times: ann: put seat/A1 ann; ann: commit
hold snapshots to seat3
restart seat3
advance 1s
status seat
---
ann: committed [10 times]
seat1 is a member, seat2 is a member, seat3 is not yet a member

let through
advance 1s
status seat
---
seat1 is a member, seat2 is a member, seat3 is a member
