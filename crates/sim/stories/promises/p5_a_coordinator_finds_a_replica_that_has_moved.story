# Ann's map is from before the move, and then the newcomer is all that she can reach.
add spare
ann: begin lease:2s
ann: lock seat/A1
drain seat3
await seat3 moved to another node
cut ann from seat account order meta
advance 10s
ann: commit
advance 1s
---
ann: holds seat/A1=free
ann: committed
