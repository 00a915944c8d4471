# Ann's clock jumps an hour ahead while she holds a seat.
ann: lock seat/A1
jump ann 1h
advance 6s
ann: put seat/A1 ann
ann: commit
---
ann: holds seat/A1=free
ann: committed
