# Ann is done before her first heartbeat, and the leader answers all her calls. When it dies, no node of her first map is left to ask.
ann: lock seat/A1
ann: commit
advance 1s
cut ann from account order meta seat2 seat3
add spare
add spare
drain seat2
await seat2 moved to another node
drain seat3
await seat3 moved to another node
advance 1s
ann: get seat/A2
ann: lock seat/A2
ann: commit
advance 1s
kill seat1
advance 3s
ann: lock seat/A3
ann: commit
advance 3s
---
ann: holds seat/A1=free
ann: committed
ann: reads seat/A2=free
ann: holds seat/A2=free
ann: committed
ann: holds seat/A3=free
ann: committed
