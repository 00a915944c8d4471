# Ann's first attempt would get the seat, and keep it from her second for a whole lease.
bob: lock seat/A1
ann: begin attempt:0 lease:60s
ann: lock order/7
ann: lock seat/A1
pause ann
cat: begin attempt:1
cat: lock seat/A1
advance 1s
bob: rollback
---
bob: holds seat/A1=free
ann: holds order/7=free
bob: rolled back
cat: holds seat/A1=free

