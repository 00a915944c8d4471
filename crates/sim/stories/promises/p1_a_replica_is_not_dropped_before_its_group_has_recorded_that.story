# The entry that removes seat2 commits, and the disks stop before any replica has recorded that it has.
add spare
drain seat2
await seat1 voters are [1, 3, 13]
stall seat1 &
stall seat3 &
stall spare1 &
advance 200ms
status seat &
power off seat1 &
power off seat3 &
power off spare1 &
advance 1s

# They start with seat2 as a voter, and need its report.
resume seat1 &
resume seat3 &
resume spare1 &
restart seat1 &
restart seat3 &
restart spare1 &
advance 2s
ann: put seat/A1 ann
ann: commit
advance 1s
---
seat1 is a member, seat2 is a member, seat3 is a member
ann: committed
