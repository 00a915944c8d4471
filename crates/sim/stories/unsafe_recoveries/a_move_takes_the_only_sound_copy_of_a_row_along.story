# Nobody has read the seat since two replicas lost it, and the third is drained. The newcomer then loses its disk.
ann: put seat/A1 ann
ann: commit
advance 100ms
damage seat/A1 on seat2
damage seat/A1 on seat3
hold snapshots to seat2
add spare
cut seat3 from seat1
pause seat3
drain seat1
advance 3s
let through
resume seat3
heal seat3
await seat1 moved to another node
wipe spare1
advance 1s
bob: get seat/A1
---
ann: committed
bob: reads seat/A1=ann
