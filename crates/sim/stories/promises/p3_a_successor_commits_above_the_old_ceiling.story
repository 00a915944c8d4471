# The old leader stands still, with most of its ceiling left. It is replaced at once.
cut ann from seat1
ann: lock seat/A1
advance 2s
bob: get seat/A2
cut bob from seat2 seat3 &
suspend seat1 &
reset seat1 &
advance 1ms
cut seat1 from seat2 seat3 &
advance 20ms
---
ann: holds seat/A1=free
bob: reads seat/A2=free

# The successor does not wait for the oracle's clock to pass the ceiling.
ann: put seat/A1 ann &
ann: commit &
advance 60ms
---
ann: committed

# Bob's timestamp is above it, so the old leader cannot answer by itself.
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
