# seat2 moves to another machine, and Ann's commit is on that and on seat1.
move seat2
restart seat2
advance 2s
kill seat3
ann: put seat/A1 ann
ann: commit
---
ann: committed

# It starts on its first machine again, whose marker vouches for the folder there. Only seat3 knows better.
kill seat1
move back seat2
restart seat2
kill seat2
restart seat2
advance 50ms
kill seat2
restart seat2
restart seat3
bob: get seat/A1
advance 3s
status seat
---
seat1 is down, seat2 is not yet a member, seat3 is a member

restart seat1
advance 3s
status seat
---
bob: reads seat/A1=ann
seat1 is a member, seat2 is a member, seat3 is a member
