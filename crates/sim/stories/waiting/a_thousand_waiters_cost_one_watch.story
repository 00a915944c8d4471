# Ann's primary hears as little from the seat's shard with a thousand waiters as with one.
ann: lock order/7
ann: lock seat/A1
count watches at order
bob: lock seat/A1
advance 1s
count watches at order under 15
---
ann: holds order/7=free
ann: holds seat/A1=free
order: under 15 watches

1000 fans: lock seat/A1 &
advance 1s
count watches at order under 15
---
order: under 15 watches

# The handoff wakes only the first in line.
ann: rollback
---
ann: rolled back
bob: holds seat/A1=free
