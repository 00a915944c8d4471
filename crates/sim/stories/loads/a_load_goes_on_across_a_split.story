# A load's rows are of one shard when it is sent, and of two when it arrives. They still land together.
index: follow
hold restore's commit to seat
restore: load box/B1=saved seat/A1=saved
split box
deliver
advance 2s
ann: get box/B1 seat/A1
---
restore: committed
index: is fed box/B1=saved seat/A1=saved
ann: reads box/B1=saved seat/A1=saved
