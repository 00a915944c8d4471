# Both stores have both rows for as long as the child is not durable.
ann: put seat/A1 ann
ann: put box/B1 ann
ann: commit
plan box
stall fork of box
advance 1s
rows seat
rows box
---
ann: committed
seat: seat/A1=ann
box: box/B1=ann
