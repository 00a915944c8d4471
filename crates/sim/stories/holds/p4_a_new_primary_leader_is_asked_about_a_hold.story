# Only her primary hears of the abort, and nobody wants the seat.
ann: lock order/7
ann: lock seat/A1
ann: detach 5m
advance 1s
kill order.leader
advance 2s
ops: abort ann
advance 200ms
locks
---
ann: holds order/7=free
ann: holds seat/A1=free
ann: detached
ops: learns that it rolled back (aborted)
no locks
