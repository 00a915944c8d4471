# No node can tell the orders' shard of Ann's start timestamp before its disks fill.
cut order from meta seat account
ann: lock seat/A1=free
ann: get seat/A2
use up order
advance 2s
heal order
advance 1s
ann: put seat/A1 ann
ann: put order/7 paid
ann: commit
---
ann: holds seat/A1=free
ann: reads seat/A2=free
ann: committed
