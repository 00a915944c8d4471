# seat2 uses its receipt on a copy of its folder, and seat1 forgets that. The meta group has logged that boot.
old builds
upgrade seat account order meta
kill seat3
advance 300ms
shut down seat2
back up seat1
move seat2
restart seat2
advance 500ms
ann: put seat/A1 ann
ann: commit
advance 100ms
reimage seat1
move back seat2
restart seat1
restart seat2
restart seat3
advance 3s
status seat
bob: get seat/A1
---
ann: committed
seat1 is not yet a member, seat2 is not yet a member, seat3 is a member
