# The leaders hold the receipts.
shut down meta2
shut down seat2
advance 100ms
power off meta2
power off seat2
power off meta3
power off seat3
restart meta2
restart seat2
advance 3s
ann: put seat/A1 ann
ann: commit
---
ann: committed
