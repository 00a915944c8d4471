# Ann's primary hears as little from the seat's shard with a thousand waiters as with one.
ann: lock order/7
ann: lock seat/A1
bob: lock seat/A1
advance 1s
count watches at order
advance 1s
count watches at order
---
ann: holds order/7=free
ann: holds seat/A1=free
order: watches +12

1000 fans: lock seat/A1 &
advance 1s
count watches at order
---
order: watches +12

# The handoff wakes only the first in line.
ann: rollback
---
bob: holds seat/A1=free
ann: rolled back
