ann: lock order/7
ann: detach 3s seat/A1=ann
advance 2700ms
kill order.leader &
advance 500ms
kill seat.leader &
advance 1200ms
rows seat
---
ann: holds order/7=free
ann: detached
verdict: ann rolled back (lease expired)
seat: nothing
