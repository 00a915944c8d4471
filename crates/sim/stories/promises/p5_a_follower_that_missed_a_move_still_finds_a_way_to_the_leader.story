# seat3 has no link to the leader, so it never hears that spare1 has taken seat2's place.
add spare
cut seat1 from seat3
drain seat2
await seat2 moved to another node
cut ann from seat1 spare1
ann: lock seat/A1
advance 1s
---
ann: holds seat/A1=free
