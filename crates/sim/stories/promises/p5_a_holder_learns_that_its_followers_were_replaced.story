# Ann only sends heartbeats, and the leader answers them all. When it dies, no node of her first map is left to ask.
ann: lock seat/A1
cut ann from account order meta seat2 seat3
add spare
add spare
drain seat2
await seat2 moved to another node
drain seat3
await seat3 moved to another node
advance 5s
kill seat1
advance 8s
ann: commit
advance 1s
---
ann: holds seat/A1=free
ann: committed
