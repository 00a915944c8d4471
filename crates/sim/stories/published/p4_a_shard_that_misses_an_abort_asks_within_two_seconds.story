# Nobody wants the seat.
ann: lock order/7
ann: detach 10m seat/A1=ann
advance 7s
hold messages of order
op: abort ann
lose
advance 1400ms
rows seat
---
ann: holds order/7=free
ann: detached
op: learns that it rolled back (aborted)
seat: nothing
