# The leader acknowledges Ann and dies before its followers learn that the entry is committed.
ann: lock seat/A1
ann: put seat/A1 ann
ann: commit &
advance 2600us
kill seat1 &
advance 1ms
bob: get seat/A1
advance 1s
---
ann: holds seat/A1=free
ann: committed
bob: reads seat/A1=ann
