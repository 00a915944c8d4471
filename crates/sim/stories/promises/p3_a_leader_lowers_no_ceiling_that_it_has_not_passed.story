# The first leader stands still, with most of its ceiling left. Its successor does not reach the oracle.
cut ann from seat1
ann: lock seat/A1
advance 2s
bob: get seat/A2
cut bob from seat2 seat3 &
cut seat2 from meta1 meta2 meta3 &
suspend seat1 &
reset seat1 &
advance 1ms
cut seat1 from seat2 seat3 &
advance 20ms
---
ann: holds seat/A1=free
bob: reads seat/A2=free

# It transfers the shard, and must leave that ceiling as it is.
stop seat2 &
advance 60ms
leaders seat &
ann: put seat/A1 ann &
ann: commit &
advance 60ms
---
seat: led by seat1, then seat2, then seat3
ann: committed

# So Bob's timestamp is above it, and the first leader cannot answer by itself.
bob: begin &
bob: get order/7 &
advance 5ms
bob: get seat/A1 &
resume seat1
---
bob: reads order/7=free

heal bob
advance 1s
---
bob: reads seat/A1=ann
