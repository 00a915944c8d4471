# The forks are durable, but no log says that the child exists. All three nodes then lose power.
ann: put box/B1 ann
ann: commit
split box &
stall seat
advance 200ms
power off seat
resume seat
restart seat
advance 3s
rows box
---
ann: committed
box: box/B1=ann
