# No replica of the child has a durable store, however long the parent runs on. All three nodes then lose power.
short logs
ann: put box/B1 ann
ann: commit
advance 2s
plan box
stall fork of box
advance 3s
power off seat
finish fork of box
restart seat
advance 3s
rows box
---
ann: committed
box: box/B1=ann
