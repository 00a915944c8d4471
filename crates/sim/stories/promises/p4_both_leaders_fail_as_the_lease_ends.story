# The primary's leader dies just before Ann's lease ends, and the row's just as its successor decides.
ann: lock order/7
ann: lock seat/A1
power off ann &
bob: lock seat/A1 &
advance 4700ms
power off order.leader &
advance 500ms
power off seat.leader &
advance 1800ms
---
ann: holds order/7=free
ann: holds seat/A1=free
verdict: ann rolled back (lease expired)
bob: holds seat/A1=free
