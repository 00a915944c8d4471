# The seat's shard asks Ann's primary once, and is told that her lease is long.
ann: begin lease:10m
ann: lock order/7
ann: lock seat/A1
ann: put order/7 paid
bob: lock seat/A1
advance 200ms
---
ann: holds order/7=free
ann: holds seat/A1=free

# One short cut loses both her word of the commit and her primary's. So the shard asks again while the row is wanted.
cut seat1 from ann order &
ann: commit
advance 100ms
heal seat1
advance 5s
---
ann: committed
bob: holds seat/A1=free
