# The transfer would begin just before Ann's lease ends, and its successor then fails.
sluggish disks
own machines
add spare
ann: lock order/7
advance 2s
ann: lock seat/A1
advance 2s
bob: lock seat/A1
advance 2s
power off ann &
advance 1800ms
drain order1 &
advance 3200ms
power off order2 &
advance 600ms
leaders order
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
order: led by order1

await order1 moved to another node
