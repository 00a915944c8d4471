# The orders' shard has not heard of Ann's start timestamp when its disks fill.
ann: lock seat/A1=free
use up order
advance 2s
ann: put seat/A1 ann
ann: put order/7 paid
ann: commit
---
ann: holds seat/A1=free
ann: committed
